# A second adder robbed the first

**Found by** transposed load cases beside two slow workers, on 20 workers of which half ran the release before, and the coordinator too.

**How it showed.** The epoch ended with "the sums of pass 18 are gone". The next one solved the job. It was seen twice in about a dozen such solves, and not in eleven further runs that aimed at it. So the cause is from reading, and from the test below.

**Cause.** A root of the release before names no sums, so each reader gives every row once and then drops them. An adder of this release [passed a late adder by](4861-a-slow-worker-held-up-a-transposed-solve.md) all the same. The two then took rows from each other, and neither had all.

**Fix.** Sums without a name go to one adder, as they did.

**What is left.** Under a root of this release, readers of the release before still give each row once. That root repeats the pass, up to three times.

**Test.** `AdjointSums.ReachARootOfTheEarlierReleaseThoughAnAdderIsLate`.
