# A program that joined a working thread at its exit never ended

**Found by** an independent check of [2309](2309-a-thread-could-not-end-at-the-exit.md), with a host that had used OpenSSL before it loaded the library.

**Cause.** OpenSSL's cleanup halts every thread that is in a call, and the host's earlier destructors come after it.

**Fix.** During `exit`, our handler in that cleanup first runs the remaining destructors, and only then halts the threads. Calls that are under way can still end, and new jobs are refused.

**Test.** `test_a_program_can_join_a_working_thread_at_its_exit`. It costs nothing.
