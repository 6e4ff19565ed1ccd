# A jump of the coordinator's clock evicts the cache

**Open.**

**How it shows.** The coordinator's clock jumps two days ahead for 40 s. Every cached matrix and its factors are dropped, so load cases are refused. Results are kept.

**Cause.** All workers take over the coordinator's time (`ClusterClock`), though their own clocks agree with each other, and a cache's age is measured in that time.
Asking a worker's own clock as well would leave the coordinator's copies, and the other users of that time, as they are: the cluster's time should not follow one clock's jump.

**Test.** `RetentionPolicy.KeepsACachedMatrixAlthoughTheCoordinatorsClockJumpsAhead`, expected to fail.
