# Octave's cache with a space in its path, and Python after the main thread

Found by the review of 0cc5034.

| how it showed | cause | fix | test |
|---|---|---|---|
| Octave could not compile its gateway if the cache's path had a space | `mkoctfile` hands its arguments to a shell unquoted | it runs in a folder of its own, and gets the paths from the environment | `test_octave_compiles_its_gateway_into_a_folder_of_any_name` |
| `farsolve.solve` raised in a thread that outlived the main one | a `ThreadPoolExecutor` takes no work from then on | plain threads, as many at once as before | `test_it_works_in_a_thread_that_outlives_the_main_one` |

**Cost.** A thread is started for each part.
