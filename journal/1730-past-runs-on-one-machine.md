# Past runs on one machine

**Security is on.** 16 workers, each pinned to a core, stand in four sites 25 to 40 ms and 2 Gbit/s apart. Data folders are in memory, and numpy checked every answer of ours.
Every run is listed. [benchmarks.md](../docs/contributing.md#benchmarks) explains the commands; each also had `--pin --scratch /dev/shm`.

Other pages have [separate machines](1726-past-runs-on-64-machines.md) and [the full size](1727-past-runs-at-the-full-size.md).

## The upload and the low-rank solve

```sh needs=time
bench/run answer -n 48000 --example dam --mbit 10000 --seed 15530 --repeats 3 --load-cases 1 100
bench/run answer -n 20000 --mbit 10000 --seed 15530 --repeats 3 --variants dense
```

Seconds, with the two versions in turn on the same seeds. The virtual machine had 32 EPYC cores without AVX-512, and **the links carried 10 Gbit/s**.

| `dam`, n = 48,000 | 35cd599 | 38fbad62 | aim, and the ratio of medians |
|---|---|---|---|
| the client's clock, until it has x | 28.2, 26.6, 26.3 | **20.1, 19.0, 19.9** | |
| acknowledged, from the first byte | with the upload | 24.0, 23.3, 24.0 | |
| upload | 11.2, 10.7, 10.9 | 6.3, 6.0, 6.3 | |
| solve | 15.9, 14.9, 14.2 | 12.6, 12.1, 12.7 | half: **missed**, 0.85 |
| one more load case, by the client's clock | 6.6, 6.4, 6.1 | 5.0, 5.0, 5.1 | |
| a hundred | 38.1, 35.4, 34.3 | 19.8, 19.4, 23.9 | a third: **missed**, 0.56 |
| `random`, n = 20,000: a dense solve | 13.1, 12.4, 12.3 | 13.0, 11.7, 12.5 | no slower: within the older range, 1.01 |

These were last timed at 4c0fafcc:

| | seconds | aim |
|---|---|---|
| `--mbit 200 --site site1`: until the client has x | 65.0, 40.9, 43.6 | 46: met in two runs of three |
| `--client-mbit 10000`, a link that needs 14.7 s: upload | 16.2, 16.3 | 1.15 times: met, 1.11 |
| the same, until the client has x | 31.6, 29.3 | 1.15 times: **missed**, 2.0 to 2.1 |
| `random`, n = 24,000: `auto`; `dense` | 17.5; 16.8 | 5% more: 4%, in one pair |

### Through each interface

```sh needs=time
bench/run upload -n 20000 --example dam --mbit 10000
```

One client with eight cores sends 3.2 GB, once each, at 4c0fafcc. The rate and the workers' processor time run from the first byte to the commit. **Every aim is missed.**

| | GB/s; aim 2.5 | the client's CPU s a GB; aim 0.8 | the workers'; aim 1.6 |
|---|---|---|---|
| command line | 1.32 | 2.3 | 3.4 |
| Python: C order; Fortran order | 1.37; 1.31 | 2.0; 2.4 | 3.4; 3.5 |
| Fortran, `farsolve_solve` | 1.27 | 2.2 | 3.6 |
| C: rows; 64 columns; tiles of 256 | 0.89; 0.75; 0.74 | 1.9; 2.2; 2.1 | 5.7; 6.4; 6.6 |
| `pdgesv` on 2 × 4 ranks, with a random matrix that it checks itself | 0.42 | | 18 |

The 18.4 GB above went at 2.9 to 3.1 GB/s, from a client that shared 16 cores with the voters and the links.

### Hostile matrices

These figures are from before the skeleton rounds and the fine copy.

Each ran once. Only the first had a dense run of its own; the others are set against the 27 to 31 s of a dense `dam`. A low-rank attempt is [given up](../docs/design.md#the-low-rank-method) because of its pivots or its ranks, and never because of its time.

| n = 32,000 | the low-rank attempt | solve, s | ÷ dense | aim |
|---|---|---|---|---|
| a Gaussian kernel that needs FP64 | ends at its first panel | 86.7 | 1.09 | 1.5: met |
| a milder one | ends at step 12 of 63 | 37.4 | 1.2 to 1.4 | 1.5: met |
| `deficient-slices` | solves it, with growing ranks | 37.3 | 1.2 to 1.4 | 1.5: met |

### With stragglers and faults

```sh needs=time
bench/run solve -n 32000 --example dam --repeats 3 --seed 7200 --disturb pause-all slow-site crash crash-coordinator cut-site --at 0.15 0.4 0.6
```

These are of 4292984, on another such machine, where the old version ran a quarter slower. Each fault fell once on each matrix, so many seconds into the solve, and nothing came back.
A client's clock runs from the first byte until the job is acknowledged and seen to be solved.

| `dam` | solve, s | by a client's clock, s | more than healthy, s | aim |
|---|---|---|---|---|
| healthy | 11.7, 11.1, 11.3 | 22.1, 21.6, 21.3 | | |
| every worker pauses 2 s in 30 | 19.2, 16.3, 20.4 | 29.7, 26.2, 30.9 | 7.6, 4.6, 9.6 | |
| a site at half speed | 14.9, 14.2 | 25.4, 24.5 | 3.3, 2.9 | |
| a worker crashes at 4.5, 7 and 1.5 s | 12.5, 11.1, 12.4 | 26.2, 22.4, 23.8 | 4.1, 0.8, 2.5 | 15: met |
| the coordinator, at 4.5 and 7 s | 12.0, 11.3 | 23.5, 23.1 | 1.4, 1.5 | 15: met |
| a site is cut off at 4.5 and 7 s | 12.4, 13.0 | 27.6, 27.7 | 5.5, 6.1 | 60: met |

## Small jobs and crowds

```sh needs=time
bench/run crowd --alone 5 --seconds 20
bench/run crowd --alone 0 --seconds 15 --kill
```

Forty clients send small jobs and load cases for 40 uneven users, each as soon as its last has ended. The rate includes the wait for the last jobs, which weighs on runs this short.
The versions took turns on such an EPYC; the older got two tiny jobs of each kind, and 5 s of arrivals.

| by the clients' clocks | 35cd599 | a962434d | aim |
|---|---|---|---|
| a job of n = 100, median, s | 2.90, 2.67, 2.90 | 0.97, 1.02, 1.02 | 1: on the limit |
| a load case on it | 3.42, 3.33, 3.53 | 1.17, 1.32, 1.27 | 1: **missed** |
| the crowd's jobs a minute | 115, 113, 106 | 685, 796, 567 | 1,200: **missed** |
| their p99, s | 24.6, 25.0, 25.5 | 9.3, 6.8, 10.9 | 5: **missed** |
| p99 if the coordinator dies | | 13.6, 8.8, 8.6 | 10: met in two runs of three |
| connections opened during the first tiny job on 64 unpinned workers | 2,269, 2,236, 2,280 | 243, 115, 221 | in proportion to the workers: under 4 each |

## Bad links, patches and models

```sh needs=time
bench/run bad-links -n 8000 --dense-n 4000 --repeats 1
bench/run patches -n 16000
bench/run computed -n 64000 --sites 3 --workers 3 --rtt-ms 1 --mbit 100000 --set threads=1     # unpinned
```

**One run each,** at 549e6dd5. The low-rank job is the first to meet each fault.

| ÷ healthy; aim 1.5 | low-rank, 4.2 s | dense, 4.4 s | tiny, 1.1 s |
|---|---|---|---|
| a dead link | **1.66: missed** | 1.25 | 0.95 |
| one of 20 Mbit/s | 1.33 | 1.25 | 1.00 |
| one that loses 20% | 1.31 | 1.30 | 0.95 |
| a slow disk | 1.32 | 1.09 | 1.00 |

- A client waits 6.1 s for all of `dam`, 3.1 s for a patch of 100 rows, and 5.9 s for 2% of the rows and columns. The last sends 4.0% of the entries; the aim is under 5%.
- The model takes 30.8 s and 92.5 CPU-seconds. hmat-oss took 42 CPU-seconds on another, busy machine. **The aim, half of hmat-oss at n = 250,000, is not shown:** there, three runs on 16 workers were stopped unfinished after 140 s.

## The dense method's aims

**From here on every figure is of commit 1e1ba22,** and was taken within 41 minutes on an otherwise idle virtual machine with 32 Xeon cores that have AMX.
n is 32,000 and the matrix is `random` in FP64, unless a row says otherwise. **A single run can be off by a tenth.**

| case | runs | measured | aim | |
|---|---|---|---|---|
| speed, against HPL's | 3 | 1.13 times | 1.3 | **missed** |
| the same, on HPL's BLAS | 1 | 1.02 times | 1.3 | **missed** |
| `dam`, dense in default precision, against HPL | 3 | 2.7 times, at worst 2.6 | 2.5 | met |
| the same, against HPL on one site's cores | 1 | 6.6 times | 4 | met |
| a burst of 12 jobs, against four HPL runs | 2 | 0.73 and 0.74 times | 1 | **missed** |
| upload | 15 | 11.9 to 13.8 s | 20 s | met |
| bytes between sites in a solve | 4 | 1.79 to 1.80 matrices | 2 | met |
| the same with the upload | 4 | 4.00 | 4 | on the limit; 4.3 to 4.9 with a slow site, a fault or the fallback |
| a worker's memory | 4 | at most 1,034 MB | 1,168 MB | met |
| one worker pauses 2 s in 30 | 1 | 1.09 times the healthy time | 1.1 | only just met |
| every worker does | 1 | 1.40 times | 1.25 | **missed** |
| a site at half speed | 1 | 1.23 times | 1.35 | met |
| a crash half-way | 1 | 1.09 times | 1.3 | met |
| a site cut off half-way | 1 | 1.47 times | 1.8 | met |
| an ill-conditioned job, n = 24,000 | 1 | 1.49 times a direct FP64 run | 1.6 | met here; 1.7 on an EPYC, earlier |
| one new right-hand side, for three kinds of job | 1 each | 0.05 to 0.20 of the first solve | 0.25 | met |
| 100 ms more for each round trip, n = 16,000 | 1 | adds 11.4 s to factoring, 14.6 s in all | 20 s, 60 s | met |

The last three rows come from:

```sh needs=time
bench/run solve -n 24000 --example large-condition-1e10 --precision fp64     # then without --precision
bench/run solve -n 32000 --example dam --load-cases 1     # and random, in each precision
bench/run solve -n 16000 -d 256 --precision fp64 --rtt-ms 25     # then 125
```

## Beside HPL

```sh needs=time
bench/run peers -n 32000 --precision fp64 --repeats 3 --only farsolve hpl dam --xhpl PATH
bench/run peers -n 32000 --precision fp64 --only same-blas hpl limit --xhpl PATH
bench/run peers -n 32000 --precision fp64 --only hpl-one-site --xhpl PATH
```

Seconds, in alternating runs, with a fresh matrix in each round. Ours include loading, refinement and verification. HPL starts from memory, sends in the clear,
and has the best settings that we know: block size 256, a 4 × 4 grid with each panel inside a site, broadcast 1, depth 1.
HPL does the full dense arithmetic. So does `--method dense`; [the low-rank method](../docs/design.md#the-low-rank-method), which `dam` now gets by default, does not. The runs in this section were dense.

| round | `random`, FP64 | HPL | `dam`, default precision | HPL ÷ FP64 | HPL ÷ `dam` |
|---|---|---|---|---|---|
| 1 | 52.6 | 59.3 | 22.9 | 1.13 | 2.59 |
| 2 | 54.3 | 63.4 | 22.2 | 1.17 | 2.86 |
| 3 | 49.4 | 59.3 | 19.4 | 1.20 | 3.06 |
| medians | 52.6 | 59.3 | 22.2 | **1.13** | **2.68** |
| once, with `own_kernels=0`: both on OpenBLAS | 59.3 | 60.8 | | **1.02** | |

HPL on one site's four cores took 146.8 s. The arithmetic limit, at OpenBLAS's rate, was 34.0 s. ScaLAPACK (85 to 95 s) and the `baseline` tag (56 to 62 s)
were last timed on this machine beside 97eaab2.

**FP64 misses its aim by 7 s.** Before security it was 1.33 times as fast as HPL, and encryption, which shares each worker's one core, accounts for
most of the difference. What lead it has comes from our own kernels.

## Security on and off

```sh needs=time
bench/run solve -n 32000 --precision fp64 --set encrypt=0 --set authenticate=0
bench/run solve -n 32000 --example dam --set encrypt=0 --set authenticate=0
```

| the same matrix, in seconds | off, once | on, twice | cost |
|---|---|---|---|
| `random`, FP64 | 46.5 | 52.6, 51.1 | 10 to 13% |
| its upload | 11.2 | 12.6, 12.1 | 8 to 13% |
| `dam` | 20.0 | 22.7, 22.9 | 14% |
| its upload | 11.9 | 13.2, 13.2 | 11% |

**The aim of at most 10% is missed,** although this processor has vector AES. These runs did not alternate.
In alternating runs on EPYCs, up to 0904932, security cost a solve between nothing and 24%.

## Stragglers and faults

```sh needs=time
bench/run solve -n 32000 --precision fp64 --load-cases 1 --disturb pause-one pause-all slow-site crash cut-site --at 0.5
```

One run each, in this order, on one matrix. Nothing that a fault hits comes back. "Passed" is how long a polling client waited to see the job past its old step.

| case | solve, s | ratio | load | factor | refine | lost work, s | passed, s | WAN ÷ matrix | largest worker, MB |
|---|---|---|---|---|---|---|---|---|---|
| healthy | 51.1 | 1 | 2.5 | 46.0 | 2.4 | | | 1.80 | 985 |
| one worker pauses | 55.8 | 1.09 | 2.9 | 50.2 | 2.5 | | | 1.80 | 1,009 |
| all pause | 71.7 | **1.40** | 6.5 | 60.4 | 4.6 | | | 1.80 | 969 |
| a slow site | 63.1 | 1.23 | 3.6 | 55.2 | 3.2 | | | 2.20 | 1,052 |
| a crash at step 20 of 63 | 55.9 | 1.09 | 3.2 | 49.2 | 2.9 | 1.7 | 7.8 | 2.21 | 1,027 |
| a site cut off at step 18 | 75.4 | 1.47 | 4.3 | 67.1 | 3.1 | 9.9 | 17.4 | 2.14 | 1,303 |

- **With every worker pausing, the job misses its aim by 8 s.** Every step needs all the holders of its panel awake.
- Against the fastest healthy run on this page, 49.4 s, one pausing worker would miss too, at 1.13. The other verdicts would stand.
- Faults at 25% and 90% were last timed with an older version of the dense method: a crash cost 1.26 and 1.17 times, and a site 1.37 and 1.63.

## A burst of 12 jobs

```sh needs=time
bench/run burst -n 16000 --xhpl PATH     # then -n 24000, with --matrices on a disk
```

Four users send orders from n/4 to n. Uploads count for us, and not for HPL, which runs once in each site, side by side. One run each.

| largest n | | all done after, s | factorisations an hour | median job, s | slowest job, s |
|---|---|---|---|---|---|
| 16,000 | farsolve | 34.8 | **1,241** | 18.7 | 27.1 |
| | HPL | 25.3 | 1,710 | 14.8 | 25.3 |
| 24,000 | farsolve | 87.5 | **494** | 45.8 | 77.4 |
| | HPL | 64.4 | 670 | 45.4 | 64.4 |

**The aim is to match HPL, and we are a quarter short.** Uploads and solves share the workers' cores. At n = 24,000 the job that ended last spent 35 s in its upload,
8 in the queue and 34 in its solve. The default size, 32,000, stores more than this machine's memory holds, and was not run.
