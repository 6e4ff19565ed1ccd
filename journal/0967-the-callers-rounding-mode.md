# The caller's rounding mode

An independent tester found it.

**How it showed.** In a program that had called `fesetround(FE_UPWARD)`, `farsolve_delete` was `FARSOLVE_CONFLICT` for one job in three.

**Cause.** A request names its job by `created_at_s`, and `strtod` follows the rounding mode, so the time that went back was off by one bit. Python's `float()` does the same.

**Fix.** Each call of the C library, and each thread that it starts, runs in the default floating-point environment. The caller gets its own back, and has it in its callback.
The Python package reads the numbers of a reply by a division of long integers, which no mode affects.

**Test.** `test_the_callers_rounding_mode_changes_no_jobs_name_and_stays_the_callers`.

**Cost.** A call saves and restores the environment. Python reads a reply's numbers more slowly.
