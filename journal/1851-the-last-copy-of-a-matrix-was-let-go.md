# The last copy of a matrix was let go

**Found by** independent checks of the store and of the operator's tools.

**How it showed.** `may-stop` exited 0 for the only holder of a cached matrix on disks just over half full. `drain --wait` did likewise beside one full disk.
Disks that were replaced in turn, each when `may-stop` allowed, lost the rows of an open upload.

**Cause.** Both asked repair which blocks it would copy. It copies none if any worker would evict them, and "none" was taken for "safe". For a single worker the check for last copies was skipped,
a silent holder or a failed query counted as nothing held, and open uploads were not looked at.

**Fix.** One function finds the blocks that would go with the leaving workers, and one copies them and succeeds only if all were copied: `CacheKeeper::held_only_by` and `copy_away`. `may-stop`, the repair scanners
and the drain's last look all use them. The copy is a home copy, since a spare on a half-full disk is evicted within seconds, and it goes to any one worker that has room. Otherwise the operator is told which job, and why.
Factors can be computed again, so only they may be left for lack of room.

**Test.** `LeavingWithACachedMatrix` and `Leaving.ForNewDisksInTurnLosesNoRowsOfAnOpenUpload`. Two tests of `ACacheOfTwoCopies` asserted the bug, and now assert that the matrix survives.

**Cost.** A rolling restart on half-full disks leaves caches with two copies until they are evicted whole. On full disks `may-stop` now waits until room is freed or the job is deleted.
