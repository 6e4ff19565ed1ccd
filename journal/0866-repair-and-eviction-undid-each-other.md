# Repair and eviction undid each other on one half-full disk

**Found by** an independent tester.

**How it showed.** On an idle cluster, a worker evicted 13 MiB of a cache's second copies, and repair sent them back, every 12 s.

**Cause.** `CacheKeeper` expected the copies to be spread over all workers. But each goes back to the worker that evicted it.

**Fix.** Every worker must have room for all of them, or for its share of the whole matrix if that is less.

**Test.** `RestsHoweverFarOneWorkerHasEvictedItsSpares` fails without the fix, and passes with it, on each of ten seeds. Its first form passed without the fix too.
It now has larger parts, fills the disk further beyond the half, tries three workers, and demands that each has evicted something.

**Cost.** Caches get their second copies back only on slightly emptier disks.

The tester's case now holds: one eviction, and then rest.
