# Remove trusted a drain's mark when the old copies counted again

**Found by** an independent check of [2520](2520-remove-trusted-an-old-drain.md).

**How it showed.** Two workers of four were drained, and the other two lost their disks in turn. `remove` forgot a drained one without `--force`, and with it the only copy of x.

**Cause.** Only a write to the store erased the mark. But the store can come to rely on a drained worker's old copies, with no write.

**Fix.** With half down the mark is needed as before, but no longer suffices: all that is stored must also be readable without the workers that are down.
Pieces cannot be counted so. For their sake a stripe's fragment erases the mark too, and so does a reading of `cluster` that counts on a drained worker.

**Test.** `LeavingSitesOfOne.ByRemovalTakesForceIfOnlyTheDrainedWorkersOldCopiesAreLeft`. The two erasures have no test of their own.

**Cost.** Such a removal waits for a count of the blocks. Not timed.
