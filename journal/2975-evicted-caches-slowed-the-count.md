# Evicted caches kept `cluster` counting

**Found by** an independent check of [2800](2800-the-all-clear-left-out-caches.md), which caused it.

**How it showed.** With 1,200 evicted caches on three workers, `cluster` was complete only at the seventh reading after a restart.

**Cause.** No scanner comes across a cache that is on no disk, and a reading starts only 128 inventories a scanner.

**Fix.** The rest are taken in bulk, as those of tombstones are. Only an empty one is noted.
Keeping the old findings was considered, but a matrix can be uploaded again.

**Test.** `Matrices.ThousandsOfEvictedCaches*`.

**Cost.** Beyond those 128, a stored cache that has no finding yet can be listed once more at each reading.
