# A coordinator that started with its clock ahead evicted the cache

Found by an independent tester. It is what was left of [0663](0663-a-clock-jump-evicts-the-cache.md).

**How it showed.** After a restart of all, one machine came back first with its clock two days ahead, and became the coordinator. A load case was refused a minute after its job.

**Cause.** That process had seen no jump, so its time became the cluster's, in which a cache's age is measured.

**Fix.** A worker drops a cached matrix for its age only if it is too old by its own machine's clock as well.

**Test.** `RetentionPolicy.KeepsACachedMatrixAlthoughTheCoordinatorStartedWithItsClockAhead`.

**Cost.** A machine whose clock is behind keeps its share of a cache that much longer, unless an upload needs the room. The machine with the wrong clock still drops its own share,
which parity covers, and the times that the cluster records still follow it.
