# A failed sync stays failed

This was written after the fact, from the code and its tests. Nothing was measured for it.

**Problem.** Promise 1 rests on what `Disk::sync()` confirms. Linux reports a failed write-back once, and then calls the pages clean. So
a second `fdatasync` succeeds although the data is gone, and of two at once only one may hear of it. The error can also be forgotten while
nobody has the file open.

**Options.**
- Try again. That turns lost data into an acknowledged job.
- End the process. That is safe, but one bad block would then cost all of the worker's jobs and every copy that it still has.
- Remember the failure. Chosen.

`DiskLedger` makes a file's syncs take turns, keeps the first failure until the file is removed or replaced, and holds the last 256
written files open until their sync. To the store, a failed sync is a holder that did not take the block.

**Test.** A link to `/dev/null`, which cannot be synced, is replaced by a healthy file. The next sync and a rename must still fail.

**Limits.** The failure is remembered only by the process. After a restart, the store's checksums find the damage. No test has a device
that really fails.
