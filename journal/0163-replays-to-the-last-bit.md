# A replay must agree to the last bit

**Problem.** In a compressed day on 8 workers, a `random` job (n = 7,461, FP64, d = 256) lost two workers at step 29 of 30. Its replayed
factors had a backward error of 1e-4. The gate refused them, and the next attempt solved the job.

**Cause.** The new engine (0160) applied several steps by one product where it could, so an entry's rounding depended on the schedule.
I had taken a difference in the last bits for harmless. But a replayed row of U is computed from earlier replayed rows *and from the
survivors' old ones*, so the difference is carried by a principal submatrix of L, and not by L. L's inverse is small only because its
entries cancel, and a submatrix's do not. The largest entry of the inverse, for Gaussian matrices, partial pivoting and one draw each:

| n | all of L | a sixteenth of its rows and columns | a quarter |
|---|---|---|---|
| 1,000 | 3.4 | 3.9 | 1.4e3 |
| 2,000 | 3.5 | 43 | 9.8e5 |
| 4,000 | 4.7 | 1.1e3 | 1.6e11 |

The simulation's orders are too small to show it, and the old engine happened to round alike.

**Fix.** One product for each step, and kernels whose rounding does not depend on the shape of C. Tests compare the bits.
- The sum of several products is gone. It gained 13 to 20% with split bf16 at d = 256, and nothing at the usual d = 512.
- OpenBLAS rounds differently at ragged edges, so it gets padded ones.
- That was not enough for its Haswell FP32 kernel, whose rounding depends on an entry's position. A small AVX2 kernel replaces it.

**Still open.** Workers with different kernels do not round alike, and such a job starts again after a recovery. Boundary-element
matrices have small multipliers, and should suffer much less, but that is not measured. Keeping the winners' rows in the log would cut
the feedback through L, at the price that 0003 avoids; a like feedback through U would remain.
