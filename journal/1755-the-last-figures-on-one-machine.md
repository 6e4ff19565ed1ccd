# The last figures on one machine

**Question.** Are the aims for one machine met? [The results](../docs/results.md) set each beside its figure, and [1553](1553-the-aims-on-one-machine-again.md) has the runs before.

35cd599 and 0960a467 took turns on 32 EPYC cores of family 25, without AVX-512. A script called the functions of `bench/run answer`, so that both shared each matrix. numpy checked every answer below, and found componentwise errors up to 1.8e-15 in ours.
**The host was busy.** Our cores together waited for it for 91 s during the first round's large jobs, 640 during the second's, and 983 and 900 during the crowds and held factors. Each of those lasted five or six minutes.

| seconds | | client | upload | solve | load | factor | refine | workers' CPU | one more (its solve) | a hundred |
|---|---|---|---|---|---|---|---|---|---|---|
| `dam` 48,000, seed 17551 | 35cd599 | 39.0 | 20.28 | 17.39 | 6.21 | 6.10 | 4.66 | 440 | 6.5 (3.8) | 36.1 (32.9) |
| | now | 19.6 | 6.42 | 12.40 | 4.63 | 3.57 | 3.34 | 185 | 4.1 (3.2) | 21.8 (20.1) |
| 17552 | 35cd599 | 43.0 | 16.83 | 24.81 | 9.38 | 8.38 | 6.58 | 423 | 8.4 (5.6) | 47.7 (44.5) |
| | now | 28.0 | 8.76 | 18.39 | 6.69 | 4.96 | 5.99 | 253 | 5.3 (4.2) | 28.2 (25.7) |
| `random` 20,000, dense, 17561 | 35cd599 | 17.7 | 4.25 | 12.26 | 0.64 | 8.29 | 2.88 | 162 | | |
| | now | 18.0 | 4.22 | 12.92 | 0.68 | 9.09 | 2.89 | 178 | | |
| | `auto` | 18.2 | 4.54 | 12.88 | 0.72 | 8.94 | 2.89 | 181 | | |
| 17562 | 35cd599 | 21.6 | 5.49 | 15.03 | 0.98 | 10.36 | 3.38 | 224 | | |
| | now | 24.3 | 5.86 | 17.73 | 0.97 | 13.01 | 3.55 | 253 | | |
| | `auto` | 23.5 | 7.17 | 15.50 | 0.95 | 10.96 | 3.34 | 241 | | |

A hundred load cases take 0.6 of the old time, and took 0.56 in 1553: the later work on refinement shows no gain for them here. The dense factorisation was slower in both rounds, and we have not looked for the cause.

| the crowd, 30 s | 35cd599 | now | the coordinator dies |
|---|---|---|---|
| jobs | 100, 89 | 591, 538 | 531, 560 |
| median, s | 13.2, 13.0 | 1.76, 1.94 | 1.84, 1.83 |
| slowest, s | 39.1, 42.6 | 7.0, 7.2 | 12.7, 7.1 |
| commits a job | 82, 82 | 13, 13 | |
| the workers' CPU-seconds a job | 1.23, 1.41 | 0.33, 0.41 | |

| `dam` 8,000, seconds | `lu_factor` | the first step | later ones | 1,000 loads | 1,000 more |
|---|---|---|---|---|---|
| ours | 12.2, 11.3 | 0.41, 0.32 | 0.28, 0.26 | 10.2, 13.0 | 7.9, 7.0 |
| SciPy, 16 threads | 1.9, 1.9 | 0.04, 0.03 | 0.05, 0.03 | 0.57, 0.55 | 0.55, 0.56 |

## What failed

A round took twelve minutes where we had planned eight, so our own deadline cut off the third. It left one unchecked run of 35cd599: 39.7 s for the client, 22.6 to solve, and 46.8 for a hundred load cases.

Without a figure here: a model of 250,000 beside hmat-oss ([1675](1675-spare-hosts-ran-every-task.md) has both, on unlike processors), the interfaces, slow and bad links, patches, and estimates.
