# The dashboard's slow worker was not slow on a busy machine

Found by the whole suite, in two runs of two.

**How it showed.** `test_a_job_is_followed_through_a_slow_worker…` never saw a straggler.

**Cause.** The thread that stops the worker every half millisecond had to wait for a core. At a load of 80, it cut a busy process from 46% of a core to 14%, where an eleventh is meant.

**Fix.** That thread runs at real-time priority where it may. The same trial then gave 51% and 6%. The test's limits and waits are unchanged.

**Test.** That test, which then passed at the same load, in one run.

**Cost.** None.
