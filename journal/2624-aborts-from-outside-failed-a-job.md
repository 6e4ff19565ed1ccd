# Aborts from outside failed a sound job

**Found by** an independent check of [2600](2600-a-job-that-crashed-its-workers-never-failed.md). Two workers of four each got `kill -ABRT` twice during one long refinement, and the job failed.

**Cause.** Every crash signal was noted against the job, whoever had sent it.

**Fix.** After another process's SIGABRT the worker starts again without a note. A sent SIGSEGV still counts: it is how a crash is imitated, and not how a core file is asked for.

**Test.** `test_aborts_from_outside_fail_no_job`.
