# Leaving single precision early

**Problem.** An ill-conditioned job may cost 1.6 times a direct FP64 run. `large-condition-1e10` at n = 24,000 took 48.1 s against 27.8, or
1.73 times: 14 s to factor in FP32, and 3 s for five steps of refinement that got nowhere.

**The probe's residual**, over the norm of its right-hand side, in FP32:

| family | n | step 1 | 2 | 3 | ends |
|---|---|---|---|---|---|
| `random` | 6,000 | 1e-2 | 1e-4 | 1e-6 | solved |
| `large-condition-1e6` | 6,000 | 0.45 | 0.14 | 0.03 | solved in 16 |
| `one-small-value` | 1,500 | 3.6 | 3.5 | 3.6 | gives up |
| `condition-1e8` | 1,500 | 72 | 4e3 | 2e3 | gives up |
| `large-condition-1e10` | 6,000 | 140 | 1e3 | 1e3 | gives up |
| `unsupported-balanced` | 6,000 | 2e3 | 2e3 | 2e3 | gives up |

Refinement now stops above 100. With one bad direction the residual stays near 1, as in cases that GCR does rescue, so those keep their patience.

**The pivots** tell earlier. The largest of each step's U11, at ninths of the way:

| family | n | 0 | 3 | 4 | 5 | 6 | 9 |
|---|---|---|---|---|---|---|---|
| `dam` | 4,000 | 2 | 4 | 3 | 2 | 2 | 2 |
| `large-condition-1e6` | 6,000 | 9 | 2 | 1 | 0.3 | 0.2 | 2e-2 |
| `large-condition-1e10` | 6,000 | 7 | 0.2 | 3e-2 | 3e-3 | 8e-4 | 4e-4 |
| `large-condition-1e10` | 12,000 | 10 | 0.2 | 3e-2 | 6e-3 | 2e-3 | 1e-3 |

They stop falling at a floor of rounding errors, about 7e-8·n. An attempt ends if a step of at least 64 columns has all its pivots under
1.2e-6·‖S‖₁. The norm stands for n because the errors of a boundary-element matrix, whose entries decay, do not add up so. A wrong alarm
costs time and never an answer. The slabs' owners factor those blocks anyway, so they raise it, at 78% of the steps. The engine could at 56%, when
91% of the arithmetic is done.

**Result.** The same job took 41.9 s against 25.6, or 1.63 times: still a miss, in one pair of runs on a busy machine. FP32 was given up after
11.9 s, which is 0.46 of the direct run; the FP64 attempt that followed was 4 s slower than the direct one, for a reason that was not found.

The whole gallery, 694 jobs, has the same verdicts as before. It shows one wrong alarm: `lehmer` at n = 4,099, which FP32 used to solve, now
goes on to FP64.
