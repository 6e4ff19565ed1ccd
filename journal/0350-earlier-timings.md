# Earlier timings on one machine

**These figures are superseded** by [the results](../docs/results.md). They stay because other entries reason from them, and because they show how
far the same case moves between machines and hours. None had TLS or tokens. Each is of 16 pinned workers in four sites 25 to 40 ms and 2 Gbit/s apart,
with data folders in memory and every answer checked by numpy. The *old engine* is the one before [0160](0160-winners-ahead.md).

## Beside HPL and ScaLAPACK, n = 32,000

```sh
bench/run peers -n 32000 --precision fp64 --pin --repeats 3 --xhpl PATH --baseline PATH
```

Commit 97eaab2, on a virtual machine with 32 Xeon cores that have AMX. Seconds, in alternating runs, with a fresh matrix each time. Ours include
loading, refinement and verification. The peers start from memory, with each panel inside a site.

| run | `random`, FP64 | `dam`, default precision | HPL | ScaLAPACK | `baseline`, FP64 | arithmetic limit, FP64 |
|---|---|---|---|---|---|---|
| 1 | 44.2 | 18.5 | 63.0 | 93.4 | 61.5 | 32.5 |
| 2 | 47.5 | 18.4 | 65.5 | 95.3 | 59.5 | 29.3 |
| 3 | 51.5 | 19.5 | 62.0 | 85.2 | 55.9 | 30.1 |
| times HPL's speed, by medians | **1.33** | **3.4** | | | | |
| in the worst run | **1.20** | 3.2 | | | | |
| the aim | 1.3 | 2.5 | | | | |

- **FP64 reaches its aim in two runs of three, and not safely.** Three hours earlier, with this machine's host less busy, HPL took 47.0 s, the limit
  was 22.3 s, and the old engine took 48.1 s (e93668e). The new one has not met HPL on such an hour.
- These runs use our own AVX-512 kernels, and HPL uses OpenBLAS's. On large FP64 products ours are 3 to 10% faster
  ([0180](0180-own-products.md)).
- Other cores were compiling or testing during the first round, and during the third from `dam` on.
- HPL's settings were not searched again: block size 256, a 4 × 4 grid, broadcast 1, depth 1.

One more round, at 58a58a5 on the idle machine (`--only same-blas hpl hpl-one-site dam`):

| `random`, FP64, on HPL's OpenBLAS | `dam`, default precision | HPL | HPL on one site's cores |
|---|---|---|---|
| 54.2 | 18.5 | 57.2 | 133.4 |

**On the same BLAS, FP64 is only 1.06 times as fast as HPL, which misses the aim of 1.3.** `dam` is 3.1 times as fast, and 7.2 times HPL on one site,
where the aim is 4.

What bounds FP64 is the slowest cores. In timelines on this machine the average worker computes for about three quarters of the factorisation,
transfers included; a core's speed wanders by half for ten seconds at a time, and the window holds about five. The last third of the steps adds 4 to 6 s of
round trips, and loading and refinement 4 to 5 s.

## Distance

```sh
bench/run solve -n 16000 -d 256 --precision fp64 --pin --rtt-ms 25     # then 125; commit c12959c
```

| round trip | factor, s | solve, s | WAN rounds | WAN ÷ matrix | largest worker, MB |
|---|---|---|---|---|---|
| 25 ms | 8.3 | 11.7 | 63 | 1.69 | 352 |
| 125 ms | 22.8 | 31.6 | 63 | 1.69 | 355 |
| added | 14.5 | 19.9 | | | |
| limit | 20 | 60 | 75 | 2.0 | 592 |

That was the old engine, on an EPYC. At 58a58a5, on the Xeon, the solves took 10.3 and 24.5 s, and factoring 8.3 and 19.4 s, in 63 rounds,
with 1.79 matrices between sites and at most 332 MB.

## New load cases at n = 32,000, on the old engine

```sh
bench/run solve -n 32000 --example dam --pin --load-cases 1
bench/run solve -n 32000 --precision fp64 --pin --load-cases 1 1000
```

| matrix | commit | right-hand sides | solve, s | for the client, s | ÷ first solve |
|---|---|---|---|---|---|
| dam, default | 27f0c7e | 1 | 5.6 | 6.6 | 0.15 |
| dam, default | c0e2807 | 1 | 6.1 | 7.2 | 0.17 |
| random, FP64 | c0e2807 | 1 | 4.9 | 5.8 | 0.08 (0.11 of the fastest) |
| random, FP64 | c12959c | 1,000 | 96.9 | 99.7 | 1.6 |

One right-hand side must take under a quarter. A thousand were solved correctly, but slowly: 94.6 s went to
refinement. Later, with the new solves, they still took about 100 s. `random` in default precision is on the limit: on the busy Xeon at b5c42c1, 9.9 and 10.1 s
after a first solve of 39.4 s, or 0.25 and 0.26. It needs eight passes of refinement ([0005](0005-banded-solves.md)).

## Stragglers

An otherwise idle virtual machine with 32 AMD EPYC cores (without AVX-512) runs 16 pinned workers, in four sites 25-40 ms and
2 Gbit/s apart. The matrix is `random`, n = 32,000, in FP64. *Old* is 6b37e46 and *new* is 2c057a6; they took turns. Each of the three
repeats has its own matrix and victims, and each ratio is against the healthy run of the same repeat and commit. numpy checked every answer.
Every run is listed but the one that warmed the machine (new, 49.6 s, largest worker 1,095 MB). The runs called `bench/run`'s
measuring code one case at a time; the commands shown repeat them.

| case | worst, old | worst, new | limit | |
|---|---|---|---|---|
| one worker pauses 2 s in 30 | not measured | 1.05 | 1.1 | met |
| every worker does | 1.82 | **1.49** | 1.25 | **missed** |
| a site at half speed | not measured | 1.34 | 1.35 | only just met |

Times are in seconds. WAN is the solve's bytes on the links, divided by the matrix's. Every upload added 2.19 and took 8.8 to 9.7 s.

### Healthy

```sh
bench/run solve -n 32000 --precision fp64 --pin --scratch /dev/shm --repeats 3
bench/run solve -n 32000 --example dam --pin --scratch /dev/shm --repeats 3
```

| matrix | code | repeat | solve | load | factor | refine | WAN | moved tiles | largest worker, MB |
|---|---|---|---|---|---|---|---|---|---|
| `random`, FP64 | old | 1 | 53.1 | 2.9 | 45.9 | 4.1 | 1.64 | 0 | 922 |
| | | 2 | 61.0 | 3.3 | 52.7 | 4.0 | 1.68 | 43 | 1,010 |
| | | 3 | 52.0 | 2.8 | 45.0 | 4.0 | 1.64 | 0 | 917 |
| | new | 1 | 50.4 | 1.8 | 46.1 | 2.3 | 1.79 | 0 | 1,065 |
| | | 2 | 46.8 | 1.7 | 42.7 | 2.3 | 1.78 | 0 | 1,072 |
| | | 3 | 47.6 | 2.0 | 43.0 | 2.3 | 1.78 | 0 | 1,044 |
| `dam`, default (FP32) | old | 1 | 38.1 | 2.5 | 30.1 | 5.4 | 0.87 | 0 | 791 |
| | | 2 | 29.1 | 2.2 | 22.1 | 4.6 | 0.87 | 0 | 815 |
| | | 3 | 37.7 | 2.1 | 30.0 | 5.5 | 0.87 | 0 | 790 |
| | new | 1 | 24.5 | 1.3 | 20.7 | 2.3 | 0.93 | 0 | 817 |
| | | 2 | 26.1 | 1.4 | 22.3 | 2.2 | 0.93 | 0 | 822 |
| | | 3 | 24.7 | 1.3 | 21.0 | 2.2 | 0.93 | 0 | 826 |

The old code chose d = 256 and the new 512. In FP64, upload and solve now send 3.98 matrices of the 4 allowed. A worker may use 1,168 MB.

### Pauses and a slow site

```sh
bench/run solve -n 32000 --precision fp64 --pin --scratch /dev/shm --repeats 3 --disturb pause-all pause-one slow-site
```

| case | code | repeat | solve | ratio | load | factor | refine | WAN | moved tiles | largest worker, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| `pause-all` | old | 1 | 96.6 | **1.82** | 7.1 | 71.9 | 17.4 | 1.65 | 0 | 918 |
| | | 2 | 87.8 | **1.44** | 4.9 | 70.4 | 12.4 | 1.65 | 0 | 920 |
| | | 3 | 87.2 | **1.68** | 4.8 | 76.2 | 6.1 | 1.65 | 0 | 917 |
| | new | 1 | 67.7 | **1.34** | 5.9 | 53.8 | 7.8 | 1.79 | 0 | 1,068 |
| | | 2 | 68.9 | **1.47** | 4.5 | 59.1 | 5.1 | 1.78 | 0 | 1,048 |
| | | 3 | 70.8 | **1.49** | 4.3 | 59.5 | 6.7 | 1.78 | 0 | 1,073 |
| `pause-one` | new | 1 | 51.5 | 1.02 | 1.7 | 47.2 | 2.4 | 1.79 | 0 | 1,052 |
| | | 2 | 48.3 | 1.03 | 2.0 | 43.9 | 2.3 | 1.78 | 0 | 1,058 |
| | | 3 | 50.0 | 1.05 | 2.1 | 45.4 | 2.2 | 1.79 | 0 | 1,038 |
| `slow-site` | new | 1 | 63.3 | 1.26 | 3.7 | 56.4 | 2.4 | 2.34 | 29 | 1,033 |
| | | 2 | 58.9 | 1.26 | 3.2 | 52.5 | 2.4 | 2.13 | 22 | 1,033 |
| | | 3 | 63.7 | 1.34 | 3.1 | 57.2 | 2.5 | 2.17 | 22 | 1,021 |

- **With every worker pausing, all three runs miss the limit**, by 5 to 11 s, though they are 16 to 29 s faster than the old ones.
  Factoring takes 8 to 17 s longer than when healthy, and loading and refinement 6 to 10 s. Every step needs all the holders of its
  panel awake ([0161](0161-pauses-and-the-path.md)). The old ratio of 1.44 is low only because its healthy run moved tiles.
- The slow site's margin is smaller than the noise: against the fastest healthy run, its worst would be 1.36. Moving tiles also takes
  upload and solve together to between 4.3 and 4.5 matrices, over the 4 allowed to a healthy run.

### Loans

```sh
bench/run solve -n 32000 --precision fp64 --pin --scratch /dev/shm --repeats 3 --set lend_tiles=0
```

| repeat | solve, with loans | solve, without | factor, with | factor, without |
|---|---|---|---|---|
| 1 | 50.4 | 47.6 | 46.1 | 43.1 |
| 2 | 46.8 | 48.1 | 42.7 | 43.7 |
| 3 | 47.6 | 50.7 | 43.0 | 46.3 |

On a healthy, idle machine, lending tiles neither gains nor costs anything that shows. These runs do not say what it gains under pauses;
[0162](0162-loans.md) has runs on uneven cores.

## An ill-conditioned job, n = 24,000

Commit 97eaab2, on an idle EPYC.

```sh
bench/run solve -n 24000 --example large-condition-1e10 --pin --scratch /dev/shm     # then with --precision fp64
```

| precision | attempts | solve | ratio | load | factor | refine | WAN |
|---|---|---|---|---|---|---|---|
| `fp64` | FP64 with d = 384 | 23.9 | 1 | 1.0 | 21.0 | 1.7 | 1.79 |
| default | FP32, then FP64, both with d = 512 | 40.6 | **1.70** | 2.0 | 36.3 | 1.7 | 2.70 |
| default, another matrix | the same | 40.5 | **1.69** | 1.8 | 36.5 | 1.7 | 2.69 |

**The limit of 1.6 is missed**, by about 2.4 s. Both ratios are against the one direct run. FP32 is given up only when most of its arithmetic
is done ([0172](0172-leaving-fp32-early.md)). The second attempt also runs with another d than a direct run does; what
that costs was not measured. With the upload, such a job sends 4.9 matrices between sites, over the limit of 4.

## Faults

`random`, n = 32,000, FP64, on an EPYC. Nothing that a fault hits comes back. Every
job was solved and numpy checked every answer. Every run with a fault is listed, and each case ran once.

The machine's speed drifts, so healthy runs stand between the others, and each ratio is against the fastest healthy
run on the same machine. "Step" is the last, of 125, that a polling client saw before the fault, and "passed" is how
long it then waited to see the job past its old step. WAN is bytes on the links, divided by the matrix's.

### A crash, and a site cut for good: at 97eaab2, with d = 512

```sh
bench/run solve -n 32000 --precision fp64 --pin --scratch /dev/shm --repeats 2 --disturb crash cut-site --at 0.5
```

There are 63 steps, and each ratio is against the healthy run above it, which had the same matrix.

| fault | step | solve, s | ratio | limit | lost work, s | passed, s | WAN | largest worker, MB |
|---|---|---|---|---|---|---|---|---|
| none | | 48.7 | 1 | | | | 1.79 | 912 |
| crash at 50% | 19 | 53.3 | 1.09 | 1.3 | 2.0 | 7.9 | 2.24 | 951 |
| the coordinator's site cut at 50% | 18 | 72.8 | 1.49 | 1.8 | 10.1 | 21.3 | 2.13 | 1,345 |
| none | | 47.3 | 1 | | | | 1.79 | 955 |
| crash at 50% | 17 | 60.4 | 1.28 | 1.3 | 1.7 | 8.6 | 2.24 | 978 |
| site cut at 50% | 19 | 67.8 | 1.43 | 1.8 | 9.9 | 14.8 | 2.16 | 1,317 |

All are within their limits, the second crash only just; the host was busier during the last three. No tiles moved. After a cut, twelve
workers hold the matrix, so 1.5 × a share + 400 is 1,424 MB. Faults at 25% and 90% were not timed at this commit.

### A crash, and a site cut for good: earlier, with d = 256

```sh
bench/run solve -n 32000 --precision fp64 --pin --disturb crash crash-coordinator cut-site
```

In the order run:

| commit | fault | at, s | step | solve, s | ratio | limit | lost work, s | passed, s | WAN | moved tiles |
|---|---|---|---|---|---|---|---|---|---|---|
| b5c42c1 | none (warming) | | | 57.4 | | | | | 1.64 | 0 |
| | none | | | 49.4 | 1 | | | | 1.64 | 0 |
| | crash at 90% | 44 | 109 | 57.9 | 1.17 | 1.3 | 2.5 | 9.1 | 2.13 | 0 |
| | site cut at 90% | 44 | 59 | 79.9 | 1.62 | 1.8 | 13.1 | 20.4 | 2.11 | 0 |
| | coordinator's crash at 50% | 25 | 37 | 54.0 | 1.09 | 1.3 | 2.4 | 6.9 | 2.06 | 0 |
| | none | | | 51.7 | | | | | 1.64 | 0 |
| | crash at 25% | 12 | 14 | 62.4 | 1.26 | 1.3 | 1.2 | 3.6 | 2.15 | 0 |
| | site cut at 25% | 12 | 15 | 67.4 | 1.37 | 1.8 | 7.2 | 10.2 | 1.87 | 0 |
| | crash at 50% | 25 | 25 | 63.3 | 1.28 | 1.3 | 1.6 | 5.5 | 2.09 | 13 |
| | site cut at 50% | 25 | 28 | 71.2 | 1.44 | 1.8 | 9.2 | 13.0 | 1.94 | 0 |
| 27f0c7e | none | | | 58.4 | | | | | 1.64 | 0 |
| | none | | | 46.2 | 1 | | | | 1.64 | 0 |
| | site cut, late | 50 | 113 | 75.2 | 1.63 | 1.8 | 12.9 | 20.9 | 2.31 | 0 |

All are within their limits, but **the crashes at 25% and 50% only just**: against the other machine's 46.2 s they
would miss, at 1.35 and 1.37. The cut at 90% fell in a run that was already slow, at step 59, so the last row adds
one that also waited for step 110. Tiles moved before the crash at 50%, when nothing was wrong yet.

### Older runs

All predate bb3eb67, which moves tiles less readily. Healthy runs took from 45.7 to 64.9 s; the ratios use 46 s, and
four missed their limit.

| fault | commit | at, s | step | solve, s | ÷ 46 s | limit | lost work, s | passed, s |
|---|---|---|---|---|---|---|---|---|
| crash of the coordinator | c0e2807 | 15 | 15 | 61.7 | **1.34** | 1.3 | 4.5 | 8.2 |
| crash of the coordinator | a65524a | 16 | 18 | 61.7 | **1.34** | 1.3 | 1.9 | 4.8 |
| crash | c0e2807 | 31 | 52 | 52.1 | 1.13 | 1.3 | 2.2 | 7.0 |
| crash | c12959c | 41 | 81 | 58.4 | 1.27 | 1.3 | 2.9 | 8.4 |
| site cut | c0e2807 | 15 | 21 | 64.6 | 1.40 | 1.8 | 8.5 | 12.2 |
| site cut | c0e2807 | 31 | 48 | 65.3 | 1.42 | 1.8 | 11.7 | 15.7 |
| site cut | c12959c | 41 | 40 | 89.9 | **1.95** | 1.8 | not recorded | 20.3 |
| site cut | a65524a | 58 | 125 | 84.8 | **1.84** | 1.8 | 17.2 | 26.6 |

Both runs at a65524a had moved tiles twice before their fault. Against the healthy run of that commit that did the
same (64.9 s), their ratios are 0.95 and 1.31. Three more faults came as or after their job ended; those runs count
as healthy. "Not recorded" is a defect of c12959c: the job's `recoveries` stayed empty
([0120](0120-first-timings.md)).

With the budget of 20 s:

| fault | commit | at, s | resumed from step | lost work, s | passed, s | tiles redone | from snapshots | solve, s |
|---|---|---|---|---|---|---|---|---|
| 7 of 16 wiped | c12959c | 23 | 21 | 13.7 | 19.8 | 226 | 47 | 101.2 |
| site cut | a65524a | 58 | 125 | 11.3 | 21.6 | 125 | 72 | 79.6 |

## A burst of 12 jobs

```sh
bench/run burst -n 16000 --pin --ways farsolve one-a-site one-at-a-time --xhpl PATH
```

Before the queue gave each user [two places](0215-two-places.md); recorded in d245424. Half size, on a Xeon that had other work at a lower priority. Uploads count for us, and not for HPL.

| | all done after, s | factorisations an hour | median job, s | slowest job, s |
|---|---|---|---|---|
| the default | 34.2 | 1,265 | 16.1 | 28.3 |
| one job a site | 36.7 | 1,176 | 16.7 | 28.3 |
| one job at a time on four sites | 66.2 | 652 | 39.4 | 56.4 |
| four HPL runs side by side | 30.6 | 1,410 | 18.4 | 30.6 |

**The aim is to match HPL, and at this size we are a tenth short.** At full size, n = 32,000, the two have not run on one machine:

| | machine | all done after, s | factorisations an hour |
|---|---|---|---|
| farsolve, `--set disk_mb=5500` | a quiet EPYC | 176.9 | 244 |
| four HPL runs side by side | the Xeon, which multiplies faster | 144.2 | 300 |

That burst had 92 GB of disk for 127 GB of stored input. Five uploads took 53 to 113 s, where the first one of n = 32,000 took 41, and
the last large job ran alone from about 140 s on. The likely bound is their wait for space.

## The low-rank method at 1b13e33

n = 32,000 on 16 workers, seconds to solve: `dam` 8.7, 8.6, 9.2; `bridge` 11.4, 11.2, 10.5; `dam` by the dense method 31.1, 28.9, 30.0, against 33.3, 29.6, 31.8 at 5eb8ff6;
`random` 34.8, 33.0, 36.5, against 37.1, 31.1, 31.1. At 4829d38, two runs of `random` were still waiting for their parity after 85 s, since [workers aborted](0501-three-orders-of-an-upload.md).
