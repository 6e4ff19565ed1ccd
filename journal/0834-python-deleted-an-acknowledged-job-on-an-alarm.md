# Python deleted an acknowledged job on an alarm

**Found by** an independent tester, by reading.

**Cause.** A job with a generated id was deleted on any exception that was not the package's own, taking it for a failure of the caller's function for A. A signal's handler can raise one after the commit too.

**Fix.** Once a commit has been sent, such an exception leaves the job, and gets a note with its id. The command line and MATLAB delete only on invalid input, and pdgesv not if its commit is in doubt.

**Test.** `test_an_alarm_after_the_commit_does_not_delete_the_job`.

**Cost.** If the caller's function fails when it is asked for lost rows, the upload stays until it expires.
