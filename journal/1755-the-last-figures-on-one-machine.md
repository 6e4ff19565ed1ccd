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

A hundred load cases take 0.6 of the old time, and took 0.56 in 1553: the later work on refinement shows no gain for them here. The dense factorisation was slower in both rounds, but not in the third below, and we have not looked for the cause.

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

## The third round, at 0b95174e

Another machine of that kind was quieter: its cores waited for 9 s during the large jobs, and 208 during the rest.

| seconds | | client | upload | solve | load | factor | refine | workers' CPU | one more (its solve) | a hundred |
|---|---|---|---|---|---|---|---|---|---|---|
| `dam`, 17553 | 35cd599 | 39.4 | 21.07 | 16.87 | 6.62 | 5.35 | 4.45 | 453 | 6.9 (4.1) | 41.5 (38.3) |
| | now | 18.0 | 6.19 | 11.38 | 4.61 | 2.80 | 3.19 | 176 | 4.0 (3.1) | 20.8 (18.7) |
| `random`, dense, 17563 | 35cd599 | 18.6 | 4.55 | 12.93 | 0.75 | 8.84 | 2.92 | 170 | | |
| | now | 17.9 | 4.28 | 12.78 | 0.67 | 8.79 | 3.01 | 174 | | |
| | `auto` | 17.9 | 4.27 | 12.90 | 0.67 | 9.15 | 2.78 | 181 | | |

35cd599 went first in every round, and its client waited for 39 to 43 s where 1553 has 26 to 28. Going first may cost time, so the gain in the client's wait may be overstated.

The crowd finished 113 jobs before, 740 now, and 638 when the coordinator died, in a second rush on the same cluster. The slowest took 34.2, 3.9 and 6.8 s.
`lu_factor` took 11.3 s, a step 0.33, 1,000 loads 12.6 and as many more 7.5. SciPy took 3.1, 0.03, 0.64 and 0.62.

## Single runs

These had 31 cores, and hmat-oss the other. The cores waited for the host for 849 s in 554.

| `dam` 20,000 | GB/s | the client's CPU-seconds a GB | the workers' |
|---|---|---|---|
| .npy | 1.37 | 2.66 | 3.74 |
| Python, an array | 1.12 | 3.12 | 5.16 |
| C, by rows | 0.95 | 2.40 | 5.42 |
| C, 64 columns at a time | 0.61 | 3.12 | 10.46 |
| C, tiles of 256 | 0.77 | 2.87 | 8.47 |
| Fortran | 1.39 | 2.43 | 3.73 |

The .npy file of 48,000 went at 2.9, 2.1 and 3.0 GB/s in the three rounds. From one site over 200 Mbit/s its client waited for 46.5 s: 18.5 to upload, and 27.5 to solve.

| `dam` 8,000, other links 2 Gbit/s | three jobs, s |
|---|---|
| healthy | 4.9, 4.0, 5.1 |
| a dead link | 7.7, 4.6, 5.1 |
| a slow link | 5.3, 5.3, 5.0 |
| a lossy link | 7.7, 5.3, 5.0 |
| a slow disk | 6.0, 3.8, 3.8 |
| a flapping site | 21.7, 4.4, 4.3 |

In `bench/run patches -n 16000 --shapes 100+0 320+320 --chain 50`, the client waited 8.6 s for all of A, 2.0 for a load case, 4.4 for 100 rows, and 4.8 for 320 rows and columns. The chain's first ten took 4.4 on average, and at most 6.0.

## What failed

A round took twelve minutes where we had planned eight, so our own deadline cut off the third. It left one unchecked run of 35cd599: 39.7 s for the client, 22.6 to solve, and 46.8 for a hundred load cases.

Our time limits cut off three more:

- The model of 250,000, after 260 s. By the traceback and the CPU used, it had been solved, and the check of x was under way. The benchmark prints nothing before that ends. Allow it ten minutes.
- hmat-oss at 250,000, which had not reported an error of 1e-9 after 554 s. [1675](1675-spare-hosts-ran-every-task.md) has both, on unlike processors.
- The chain of fifty patches, before the twentieth.

Not run: estimates under load, ScaLAPACK's upload, the interfaces at 40,000, and dense and tiny jobs on bad links.
