# Skeleton rounds from the tiles alone

**Problem.** The ring's 53 s at n = 250,000 are a chain of 245 steps. A numpy prototype of strong skeletonisation removed most of the chain, but it read A,
sampled the far field by coordinates, kept dense updates, and knew at every moment which unknowns were live. None of that suits 256 workers that are 30 ms apart.

**The data flow.**
- **A level maps a tiled matrix to a smaller tiled matrix.** The second level is the same code, and the root is only the last such matrix. The weights are multiplied
  into it, so the ring takes it unchanged. The price is one barrier a level, at which the blocks of the next matrix are cut by the skeletons' real sizes.
- **A group is one strip.** The prototype's leaves of 512 would have needed a second partition. At 250,000 a strip has 1,042 unknowns, and each worker gets one task.
- **A task waits only for its neighbours.** It treats any other group as if nothing had been eliminated there: rows that span all of a group's columns span its skeleton's.
  So the sketch of all distant tiles (`survey`) is off the chain, and the graph is known before the first task.
- **Contacts are the squares of the tiles' ranks.** We had planned on the ordering's graph of each row's 20 largest entries. Ranks need no change to the ordering,
  see two walls that face each other, and add up for the next level. The merger bisects by them too.
- **The live matrix is never formed.** It is a sum of terms X·Y, and each adds X·(Y·Ω) to a window of the sketch that is a little wider than its rank.
  Terms are sketched independently, which can only enlarge a skeleton. We rejected a sketch with one entry a column on paper: of 300 directions in 1,056 columns, some 40 would collide unseen.
- **Skeleton rows** come 48 at a time, from the tournament of `numeric/lu` on a sample of the residual. A pivoted Cholesky factorisation drops nominees that add little.
- **Pivots.** X_rr is factored by partial pivoting. If a multiplier exceeds 30, its rows play the same tournament against the near rows, divided by ten, and against a least pivot of 1e-5;
  so do its columns. Losers join the skeleton. So a singular matrix shows its zero pivot in the root, where it always did.

**The untested risk was no risk.** Sketches of tiles at the usual 3e-4 and 16 bits worked at the first run, and need no tighter tolerance.
For `dam` at 250,000 that first version left 32,315 and then 18,470 unknowns, and took 6 iterations. The prototype, with coordinates, left 36,484 and 16,682.

**Bytes were our wrong guess.** We feared updates of 6 MB. Cut by pairs of groups and compressed, a task's pieces were 1.1 MB. That showed that the halo's couplings have low rank,
which led to [1301](1301-the-halo-the-colours-and-the-levels.md).

**Not done.**
- Sweeps unpack each tile and then multiply, at 5 to 6 GB/s of packed factors. A kernel that reads the integers directly might gain a factor of two or three. For a root of 42 MB that is
  about 5 ms a solve, so we left it. With 64 columns a solve costs five times one column's, not 64 times.
- A step of the ring is as it was. Shrinking the root gained more than its kernels could have.
