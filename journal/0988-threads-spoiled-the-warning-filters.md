# Threads spoiled the program's warning filters

Found by an independent tester.

**How it showed.** After several threads had read Matrix Market files, every warning in the program was an error, so an ill-conditioned solve raised and gave no x.

**Cause.** `warnings.catch_warnings` saves and restores filters that all threads share. The progress bar used it too, and could have left every warning ignored.

**Fix.** `float` parses the text, and raises by itself. tqdm is imported by a module of its own, so only once, and by one thread.

**Test.** `test_a_call_leaves_the_warning_filters_of_other_threads_alone`.

**Cost.** Python holds the words of 4 MiB of text at a time.
