# A Python program crashed as it exited

**Found by** an independent check of the clients: SIGSEGV or SIGABRT, if a thread of the library was at work.

**Cause.** OpenSSL hears only its first user on whether to clean up at exit, and Python's `hashlib` comes before us.

**Fix.** Every use of OpenSSL was already under a `ForkGuard`. A handler that OpenSSL calls before its cleanup now closes that gate for good, so other threads stop at their next use. A call after that is refused.

**Test.** `test_python_exits_cleanly_while_the_library_is_at_work`. **Cost.** None.
