# The simulation took a restored record for an acknowledgement

Found by seed 2,000,033 of the two scenarios for commits without digests and for deferred parity.

**How it showed.** "job2 was acknowledged while only 0 workers had block 0" of b, a minute after job2 had been acknowledged and solved.

**Cause.** The test was wrong. A client asked to delete the job while one of two workers was cut off, and was told that this could not be put on record yet. Then all voters were lost, and `recover` rightly brought the job back as solved.
The auditor compared that record only with the one before, a tombstone, which has no times. So it took the old acknowledgement for a new one, and looked for a b that goes when a job ends.

**Fix.** The auditor remembers the id and time of every acknowledgement, and passes over only one that it has seen before. `Simulation.KeepsEveryPromiseOnSeedsThatOnceFailed` has the seed.
