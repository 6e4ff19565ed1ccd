# When rough factors give way

**Problem.** At 186af844, six of twenty sound models of n = 16,000 took 16 to 63 passes over A. Four made 26 to 56 in a first attempt that then gave way to one of 6 or 7. The aim is 12.

**Most of that had gone already.** A cluster then made no fine copy at that order, and since [4401](4401-where-hard-models-lost-their-passes.md) it usually makes one from n = 10,000. With the default settings, on four workers, two draws each of nine families at n = 16,000 took 3 to 5 passes, but for `bearing` with 11 and 12. The families were `thin-walled`, `hollow-section`, `pipe-bend`, `slit`, `i-beam`, `shell-roof`, `pile`, `coating` and `bearing`.

What remained is an attempt that has no copy, or whose copy does not help. We printed the probe's error at each pass, at n = 10,000 and without a copy:

| model | the probe's error, pass by pass | its stiffness | passes in all |
|---|---|---|---|
| `raft` | 1, 0.2, 0.06, 0.01, 1e-3, 3e-5, 2e-7 | flat | 12 |
| `bearing`, three draws | 1, 2, 70, 4, 2, 0.9 | flat from the second | 29, 52 and 152 |
| `springs-1e-10` | stays at 0.4 | falls to 1e-8 by the fourth, and stays | 8, and 8 in FP64 |
| a floating body | stays at 1 | falls three digits a pass, to 2e-13 or less | 9 |

So four passes tell them apart.

**Decision.** From the fourth pass on, `numeric/verdict/convergence` foresees the passes that are left, and the attempt gives way to the FP64 rung if that costs fewer.
- The rate is that of the last two passes, doubled, since GCR speeds up. Without that, `raft` would be foreseen to take 20 more passes, where it takes 8.
- A probe whose stiffness is still falling, or nearly proves the matrix singular, goes on.
- Without a copy, a probe that stands still costs 52 passes: the mean of seven runs of `bearing`, which iterate on the stored matrix. Among soft motions, or with a copy, it costs more than any rung.
- The rung costs 5 + 75·√(10,000/n) passes: 64 at n = 16,000 and 20 at 250,000. The figures below fix it at the first two orders. The rest is by the growth of compressing and of a pass, and is **not measured**.
- It counts, and reads no clock, so the same numbers take the same rungs on every run.

**The design that lost.** We first priced the rung at 16 passes for a coded matrix and 40 for a raw one, so that every probe that stands still gave way. That met the aim in passes, and took longer. These draws are not those above. They are coded, on four workers, with `fine_copy = 0`, one run each, in CPU-seconds of all workers with the upload:

| | before | giving way at once |
|---|---|---|
| `bearing`, n = 10,000, two draws | 28 and 32 passes; 35 and 34 s | 7 and 7 passes; 59 and 51 s |
| `bearing`, n = 16,000 | 33 passes; 87 s | 8 passes; 139 s |
| `springs-1e-10`, n = 10,000 | 9 + 8 passes; 88 s | 6 + 8 passes; 86 s |
| `raft`, `thin-walled`, `coil`, `contact-springs`, `unsupported-balanced` | 9, 8, 10, 8 and 12 passes | the same |

We had guessed that a coded matrix's passes are dear. But all but the last are near passes. So such a model now goes on under n = 25,000, and gives way above it. Soft motions give way early at any order from 10,000.

A large model may now give way only for being slow. So if the FP64 rung is too rough as well, and the dense method is ruled out, the tighter FP32 rungs still follow.

**What stands in the way of 12.** With the default settings, on 16 workers 20 ms apart, new draws at n = 16,000:

| `raft` | `bearing` | `springs-1e-10` | `penalty-ties` |
|---|---|---|---|
| 4 | 8 | 4 + 10 | 12 + 8 |

A weakly held body needs four passes to measure its softness, and the FP64 rung then takes 8 to 10. We have no trace of that `penalty-ties`. In [4401](4401-where-hard-models-lost-their-passes.md), such a load wandered just above its target after the probe had converged. Giving way at that point would save a few passes for the price of sixty, so we do not.

**Seen once, and not explained.** One coded upload of `bearing`, seed 13, n = 16,000, went dense at once, where two others of the same matrix were compressed. We think that the sample's rows differed.
