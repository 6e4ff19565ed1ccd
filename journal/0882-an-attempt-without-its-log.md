# Rewound voters were given an attempt without its log

Found by seed 2,000,034 of `KeepsEveryPromiseWithRewoundVoters`.

**How it showed.** The voters went back to a moment after an epoch had begun, and before its attempt had. The coordinator lived on, and saved its record as it moved tiles. The job then had an attempt and no log.

**Cause.** Only an entry of the log was fenced by the one before it. A plain save was not. With no log, the next epoch would just have begun again.
But by reading, a second attempt could have been given the first one's log, and have added to it.

**Fix.** Every write of an attempt in progress is fenced if the stored record lacks that attempt. The next epoch goes on from what the voters have.

**Test.** `Simulation.KeepsEveryPromiseOnSeedsThatOnceFailed` has the seed.

**Cost.** None.
