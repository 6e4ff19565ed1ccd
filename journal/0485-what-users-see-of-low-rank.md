# What users see of the low-rank method

**Phases.** Ordering and compressing can be a third of a solve, and showed as "loading, step 0". New values of `phase` would have been the plain way. But
`seconds.load`, the blame for lost coordinators and users' scripts all rest on its three values. So a job also has an `activity`, in words: ordering,
compressing, the step, or the pass over A. The service writes it once, and the command line, Python and the dashboard show it as it is.

**The bar** was time spent over time spent plus time left. With round trips of 250 ms it stood at 54% while the job was still compressing, and a second attempt
began with the first one's time to its credit. It now never passes the share of the booked time that the finished work stands for.
With many right-hand sides, the first batch's time so far is also counted for each batch still to come. One run each, `dam` 14,000 on eight workers of a very busy machine:

| the bar, in %, after | a quarter | a half | three quarters of the solve |
|---|---|---|---|
| one right-hand side, 6 s | 9 | 32 | 55 |
| 400 on cached factors, 51 s, before the batches were counted | 46 | 77 | 77 |
| the same, 42 s, now | 37 | 46 | 58 |
| the same on dense factors, 46 s, which we left as it was | 74 | 95 | 98 |

**The suspicion** that a model is free to move was only in an attempt's detail. We could have stored it as the job's warning, but then every ending of the dense
attempt must clear it, and some write no accuracy at all. The warning is instead derived from the attempts, until the job has its verdict. A client that
waits also prints each attempt that is given up, since its bar starts again.

## What the tests on real clusters found

- **`tournament-trap` needs no smaller d.** We expected a retry. The trap ([0032](0032-tournament-trap.md)) needs a slice of the panel to discard good rows in favour
  of a Wilkinson block. The low-rank tournament has one round, in which a dense tile proposes all its rows, and one of rank r the r that span it. So it is partial
  pivoting on all the rows that matter: growth is 203 with tiles of 128 and of 512. The retry is tested with `wilkinson`, which then fails, as it must without shuffled columns.
- **A worker could outgrow its memory unnoticed.** It took several matrices to provoke `out_of_memory`. The one that should have, with tiles of rank 4 whose
  ranks add up, was solved, by workers that held 620 MB of an allowance of 449. A worker with neighbouring columns finishes them in turn, and keeps every
  step's multipliers unpacked until the last, and those were not counted. Now they are.
- **The gallery keeps its verdicts.** At n = 4,000, `auto` tried low rank on 31 of the 74 families. Each ended as with `--method dense`, with the same warning or none, and none was far from LAPACK.
  The two estimates of the condition were within a sixth of each other for the solved models. That was one seed, at a tolerance of 1e-3.
  `sparse`, `deficient-slices` and `fourier` passed the sample and then did not compress, which cost 1.25 to 1.55 times the dense solve on a busy machine: far over the aim of 5%.

## Refinement's memory

Batches were planned for 4 past directions and two extra columns. Rough factors gain from more ([0431](0431-refining-with-rough-factors.md)), and their first batch has three extra
columns, and later ones none. With 12 directions, a coordinator of 4 GiB takes 4 right-hand sides of n = 250,000 in the first batch and 7 in later ones, where it
took 10. Whether the passes that this saves pay for the narrower batches has not been measured.
