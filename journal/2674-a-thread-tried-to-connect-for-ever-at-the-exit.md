# A joined thread tried to connect for ever at the exit

**Found by** an independent check of [2656](2656-a-working-thread-could-not-be-joined.md).

**Cause.** Once OpenSSL's cleanup has begun, new connections fail, and that passed for an outage.

**Fix.** From then on, a request that fails is not repeated. The call returns `FARSOLVE_INVALID`, as new calls do.

**Test.** `test_a_program_can_join_a_thread_that_needs_a_new_connection_at_its_exit`. It costs nothing.
