# The record of crashes could be torn

**Found by** an independent reading of [2600](2600-a-job-that-crashed-its-workers-never-failed.md). It was never seen.

**Cause.** The loop rewrote the record in place, while a crashing thread could be passing it to `execve`. Crashes could then be miscounted.

**Fix.** Eight buffers take turns, and the environment's pointer changes at once.

**Test.** None shows the race, which lasts microseconds. `test_deadly_jobs.py` shows that the record is still passed on.
