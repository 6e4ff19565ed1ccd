# A jump of the coordinator's clock evicted the cache

Found by the review of 0cc5034.

**How it showed.** The coordinator's clock jumped two days ahead for 40 s. Every cached matrix and its factors were dropped, so load cases were refused. Results were kept.

**Cause.** All workers took over the coordinator's time (`ClusterClock`), though their own clocks agreed with each other, and a cache's age is measured in that time.

**Fix.** Twice a second each worker compares its machine's clock with the steady one, and makes up for a jump in its correction. So the cluster's time runs on.
The coordinator accepts its own jump only once the heartbeats show that most workers' clocks agree with it, as when all are set right.

**Tests.** `RetentionPolicy.KeepsACachedMatrixAlthoughTheCoordinatorsClockJumpsAhead` and `ClusterTime.FollowsAJumpOnlyOnceMostClocksHaveMadeIt`. `limits_clock_jump_drops_matrices` holds.

**Cost.** A clock that is set right is followed some seconds later, and not while most others are still wrong. Until its next look, the one worker whose clock has jumped goes by it.

**Attacked** by a tester: by reading only, which found nothing.
