# After a restart on full disks, pieces held the tolerance at 1

**Found by** an independent check of [2551](2551-the-all-clear-left-out-pieces-from-before-the-cluster-grew.md).

**How it showed.** With an open upload, `cluster` said "any 1" for good, and a new worker with room stayed joining.

**Cause.** A restarted worker does not know whether its pieces have stripes. Only making them anew settled that, which takes room.

**Fix.** If that fails, it reads the registry. Newcomers stay joining until all pieces have stripes. So if over four workers have joined, its own have them. A worker that has itself seen a small cluster is not excused.

**Tests.** `LeavingWithFlushedColumns.GetsTheAllClearAfterARestartOnFullDisks`, and `…AndStillDoesWhenItsWorkersHaveRestarted` for the other side.

**Cost.** One read of the registry after a failed hand-over. Pieces from a release without stripes are taken to have them, if it is upgraded on full disks.
