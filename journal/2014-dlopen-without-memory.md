# glibc ended a program that had used `dlopen` and had no memory

**Known** from 1648. glibc allocates the thread variables of such a library at their first use, libstdc++'s for exceptions too, and cannot report a failure.

**Fix.** A thread's first call tries an allocation before it uses any, and returns `FARSOLVE_UNAVAILABLE` if that fails. What it must remember lies in a key.
Another thread could still take the last memory in the moment between, and so while one of the library's own threads starts.

**Not chosen.** Static thread storage: `dlopen` then fails in a program whose other libraries have used that up.

**Test.** `test_a_first_call_without_memory_returns_a_code_after_dlopen_too`. **Cost.** One allocation for each thread.
