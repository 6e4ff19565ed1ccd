# Disks that were replaced in turn lost a matrix that was in use

Found by an independent tester.

**How it showed.** A job had ended before its parity, so its matrix had two copies, and a load case on it was open or running. The two disks were replaced one at a time, each after `may-stop`.
The second yes came before repair had copied anything. The load case and every later one exited 5. No acknowledged job was lost. Without a load case, `may-stop` waited and all was kept.

**Cause.** A load case turns the cache into a kept bucket, and for a single worker `may-stop` looked only at caches. Until the load case is acknowledged, its matrix is not among the blocks that must exist either.
[0975](0975-two-disks-at-once-lose-a-cache.md) had closed this only for several workers.

**Fix.** The kept matrix of a job that has ended is judged like a cache, however many workers are named: `may-stop` waits for its two copies, as far as there is room for them.

**Tests.** `ACacheOfTwoCopies.OutlivesDisksThatAreReplacedInTurnWhileALoadCaseIsOpen` fails without the fix, on both seeds. `HoldsNobodyUpForALoadCaseWhereThereIsNoRoomForTheSecond` holds what must not change.

**Cost.** `may-stop` waits for those copies, and reads the job's record for each kept matrix that the worker holds.
