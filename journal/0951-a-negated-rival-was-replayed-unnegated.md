# The simulation replayed a negated matrix without its sign

Found by seeds 3,005,881 and 3,006,909 of the scenario for commits without digests.

**How it showed.** With no fault, a tile at step 0 had −0.796 where the replay gave 0.796.

**Cause.** The test was wrong. A rival's matrix is twice the first client's, or its negative if that would overflow. The rival kept the first client's equilibrated matrix, which is right only for the double.
Here a negated `near-overflow` won the id, and its tiles were compared with the loser's.

**Fix.** The rival's matrix is equilibrated afresh. The replay still takes the matrix that the job's manifest names, with the same tolerance. `Simulation.KeepsEveryPromiseOnSeedsThatOnceFailed` has the first seed.
