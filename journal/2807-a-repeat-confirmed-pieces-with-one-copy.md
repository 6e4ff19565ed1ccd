# A repeat without --stay confirmed pieces that had one copy

**Found by** an independent check of the core.

**How it showed.** On four workers, `upload --stay` timed out and was repeated without `--stay`. That succeeded, and one disk then lost rows.

**Cause.** A home said that it needed a piece again only if that lacked a stripe. So few workers make none.

**Fix.** There it does without a piece only if it knows that all of that part's came with a backup.

**Test.** `FlushedColumns.OfFourWorkersAreAskedForAgain*`.

**Cost.** With three or four workers, a repeat also sends the waiting pieces whose home has restarted.
