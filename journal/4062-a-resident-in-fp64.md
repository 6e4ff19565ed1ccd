# A resident has FP64 factors, where it has the room

**Problem.** 500 right-hand sides on held factors at n = 8,000 cost many times LAPACK's CPU time. The aim is three times.

**Profile.** Two thirds was the passes, of which FP32 factors need four. FP64 ones need two, but had [not paid](1600-solves-on-held-factors.md): they have the last word, so every request repeated the probe and the condition estimate.

**Change.** For a matrix that FP32 factors would serve, the search is told that these are such. It then trusts nothing about them, and may use its certificate. Any verdict but "solved" is reached again with their true precision.
They are chosen only if no other resident must make way.

**Method.** Python's `lu.solve` on `dam` 8,000, with four workers on four busy cores. The figures are the workers' CPU-seconds. SciPy took 1.4 for the 500, on one thread.

| | FP32, two runs | FP64, one run |
|---|---|---|
| `lu_factor` | 11.6, 13.4 | 15.3 |
| the first 500, for which three more hosts fetch A and the factors | 18.7, 19.1 | 19.2 |
| 500 more | 11.8, 11.9 | 8.7 |
| 500 unit loads | 10.0, 11.0 | 8.4 |
| 20 single ones | 3.6, 3.7 | 3.7 |

So it is a trade: 2 to 3 s more for the factors, and a third more memory, for a quarter less on many loads. **That is 6 times LAPACK's, from 8.4, and the aim is missed.**

**Floor.** Two solves and two passes, each of LAPACK's 64 GFlop, and the passes' absolute sums in FP32, are five times its arithmetic. Three times needs a single pass, and so a cheap product that is good to the last digits.

**Not taken.** Of the 8.7 s, 2.6 read A and the factors from memory for each request of 64 columns. Requests of 256 would save 2 s, but leave 500 loads to two hosts in place of eight, and the user would wait longer.
