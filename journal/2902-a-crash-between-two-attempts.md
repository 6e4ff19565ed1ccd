# A worker that crashed between two attempts stayed down

**Seen** once in a test of [2600](2600-a-job-that-crashed-its-workers-never-failed.md).

**Cause.** A worker started again only while it had a session, or coordinated an epoch. A fence, the freeing of tiles and the start of the next epoch all lie between those.

**Fix.** It starts again from a job's first fence until no job has spoken for a minute, and for as long as it coordinates. A crash outside a session is held against no job.
A worker that has been told to stop never starts again, which a crash during a session's end could have made it do.

**Test.** `test_a_worker_that_crashes_after_an_attempt_starts_again`.

**Cost.** None.
