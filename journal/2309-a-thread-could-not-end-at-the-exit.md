# A program that joined a thread at its exit never ended

**Found by** an independent check of 2009, whose fix caused it.

**Cause.** OpenSSL's cleanup closes the gate for good, and the end of a thread that had used the library waited at it.

**Fix.** After the cleanup, a thread's end leaves OpenSSL alone.

**Test.** `test_a_thread_that_has_used_the_library_can_end_after_openssls_cleanup`. It costs nothing.
