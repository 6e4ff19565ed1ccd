# Python swallowed an alarm's `TimeoutError`

**Found by** an independent tester.

**How it showed.** A signal handler that raised `TimeoutError` while a call waited for a worker did not end the call.

**Cause.** A silent socket raises the same.

**Fix.** An error whose traceback passes through an installed signal handler is the caller's, and is raised as it is. A handler that is a callable object, or has uninstalled itself, is not recognised.

**Test.** `test_an_alarms_timeout_error_is_not_taken_for_a_silent_worker`.

**Cost.** None.
