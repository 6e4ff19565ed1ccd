# Cases that were not timed again

[The results](../docs/results.md) are of the finished system. This page has the newest figures for the cases that were not repeated there. **They are of older
commits, and all but the first section predate security.** That section has the only alternating runs with security on and off.
Each is of 16 pinned workers in four sites 25 to 40 ms apart, on a virtual machine with 32 EPYC cores unless it
says otherwise. numpy checked every answer. Times are in seconds, and WAN is the solve's bytes on the links, divided by the matrix's.

## Security on and off

```sh needs=time
bench/run solve -n 32000 --example dam --pin
bench/run solve -n 32000 --precision fp64 --pin --set encrypt=0 --set authenticate=0     # and the other two ways
```

Seconds, in alternating runs, with one matrix of each kind. Each round had a fresh virtual machine with 32 EPYC cores, on a shared host.

| round | what | off | on | cost, by medians |
|---|---|---|---|---|
| 1, at 10fea40, before tokens | upload | 9.1, 9.2, 9.2 | 10.0, 9.8, 10.2 | 9% |
| | `dam` | 26.1, 28.6, 24.5 | 27.0, 25.9, 25.3 | none |
| 2, at 2cfbcbd | upload, six runs | 9.0 to 9.5 | 10.1 to 10.2 | **11%** |
| | `dam` | 24.9, 26.1, 32.7 | 28.4, 33.5, 32.1 | **23%** |
| | `random`, FP64 | 48.1, 49.8, 56.0 | 59.1, 61.8, 62.7 | **24%** |
| 3, the same under a profiler | upload, with half as much again in flight | 8.3, 8.1, 8.3 | 9.0, 9.0, 9.2 | 9% |
| | `random`, FP64 | 49.5, 52.9, 49.7 | 53.4, 54.5, 54.8 | 10% |
| 4, at 0904932 | upload, with `dam` | 15.9, 9.1, 9.2 | 10.3, 10.1, 10.2 | **11%** |
| | upload, with `random` | 16.3, 9.2, 9.5 | 10.7, 10.4, 10.9 | **13%** |
| | `dam` | 29.7, 26.4, 26.0 | 29.9, 27.7, 30.0 | **13%** |
| | `random`, FP64 | 51.0, 47.8, 50.8 | 51.7, 56.2, 52.5 | 3% |
| | the same at n = 16,000, once | 11.2 | 12.4 | **11%** |

Round 4 took two machines, one for each matrix. On both, the first large upload was slow, and it was one with security off.

**Security costs about 10% here, and often a little more: the aim of at most 10% is missed.** A profile finds 5.5 s of encryption and copying on each worker's one core, in 63 s.
It does not explain round 2, in which the cores' own speed wandered by a quarter ([journal 0232](0232-what-security-costs.md)).

Since 0904932, processors with AVX-512 and vector AES get a faster cipher. **Round 4's machines had no AVX-512, so the table does not show it.** On a busy Xeon it took 37% off the
processor time of cryptography in a job. What that saves of a job's time has not been measured on a quiet machine ([journal 0233](0233-a-faster-cipher.md)).

## 1, 2 and 10 Gbit/s a pair, n = 32,000

```sh needs=time
bench/run solve -n 32000 --precision fp64 --pin --scratch /dev/shm --mbit 1000     # then 2000 and 10000
bench/run solve -n 32000 --example dam --pin --scratch /dev/shm --mbit 1000
```

Commit 97eaab2. **Most cases ran once**, and healthy runs of one case differed by up to 8%.

| matrix | Gbit/s | upload | solve | load | factor | refine | WAN | largest worker, MB |
|---|---|---|---|---|---|---|---|---|
| `random`, FP64 | 1 | 16.2 | 55.5 | 1.7 | 51.5 | 2.2 | 1.79 | 965 |
| | 2 | 9.2 | 48.7 | 1.7 | 44.8 | 2.1 | 1.79 | 912 |
| | 2 | 9.3 | 47.3 | 2.0 | 42.9 | 2.2 | 1.79 | 955 |
| | 10 | 7.4 | 43.6 | 1.5 | 40.0 | 2.0 | 1.78 | 969 |
| `dam`, default (FP32) | 1 | 16.4 | 26.8 | 1.3 | 22.7 | 2.5 | 0.93 | 716 |
| | 2, first on its machine | 17.0 | 26.4 | 1.3 | 22.6 | 2.3 | 0.93 | 698 |
| | 10 | 7.8 | 28.2 | 1.3 | 24.4 | 2.2 | 0.93 | 718 |

In FP64, halving the links adds about 16% to the solve, and five times the speed saves about 9%. `dam` sends half as much, and no effect
shows: its slowest run had the fastest links. The upload is within 20 s at all three speeds.

## A budget of 20 s for lost work

```sh needs=time
bench/run solve -n 32000 --precision fp64 --pin --set max_lost_work_s=20 --disturb crash cut-site wipe-minority
```

`random`, FP64, at 27f0c7e, with the old engine and 125 steps. Each case ran once. "Passed" is how long a polling client waited to see the job past its old step.
The limits are 20 s lost and 60 s to pass. Late faults waited for both 52 s and step 110.

| fault | at, s | resumed from step | lost work, s | passed, s | tiles redone | from snapshots | solve, s | WAN | moved tiles |
|---|---|---|---|---|---|---|---|---|---|
| 7 of 16 wiped, late | 58 | 113 | 14.1 | 34.0 | 220 | 90 | 99.2 | 4.11 | 0 |
| 7 of 16 wiped at 25% | 12 | 15 | 6.1 | 12.2 | 218 | 0 | 86.4 | 3.58 | 0 |
| crash, late | 52 | 124 | 2.4 | 8.5 | 32 | 14 | 65.0 | 3.26 | 0 |
| site cut at 50% (busy host) | 23 | 25 | 8.5 | 13.2 | 125 | 0 | 80.4 | 2.52 | 9 |
| site cut, late: the job ended first | | | | | | | 49.4 | 2.06 | 0 |

Both wipes also changed the coordinator. The snapshots that so small a budget needs are not free: the late crash took
1.41 times the fastest healthy run with the default budget, and 1.32 times the last row.

At 1a4cea8, on a Xeon, with `--set max_lost_work_s=20 --disturb cut-site --at 0.25 0.9`: the healthy run took 57.6 s and sent 2.13 times
the matrix. The cut at 25% took the coordinator with it; the job resumed from step 15, lost 6.7 s, passed its old step after 16.6 s and
ended after 82.3 s. The run with the cut at 90% was stopped from outside before it ended, and gave no figures.

A crash at 25% and 50% was never timed with this budget. A wipe at 50% and a late cut have only [older runs](0350-earlier-timings.md#older-runs).

## Little memory

Each worker is capped at twice its share plus 200 MB, and its data folder is on a real disk.

```sh needs=time
bench/run solve -n 32000 --precision fp64 --pin --memory-cap-mb 1224 --scratch /var/tmp \
    --disturb cut-site wipe-minority --at 0.5
```

| fault | commit | at, s | step | solve, s | lost work, s | passed, s |
|---|---|---|---|---|---|---|
| 7 of 16 wiped | c12959c | 23 | 18 | 135.0 | not recorded | 38.1 |
| site cut | a65524a | 32 | 43 | 81.3 | 12.4 | 24.6 |

## Upload to a real disk

In those two runs the 8.2 GB upload was acknowledged after 38.9 and 32.5 s. All 16 workers share one disk, to which
16 `dd bs=8M conv=fsync` wrote 16 GiB in 12.2 s, so about 13 s would do for the roughly 18 GB that are stored. With
folders in memory the upload takes 9 to 10 s. The memory cap also limits the page cache, and may be part of the gap.

## The cost of checkpointing

At 27f0c7e, a build whose `EpochRun::keep_record` commits nothing while factoring took 48.8 s, between healthy runs
of 58.4 and 46.2 s. All three sent 1.64 times the matrix between sites. No cost shows, but runs vary by more than the
5% in question, so **one run does not prove the limit**. The bytes say more. A checkpoint is the winners' row ids, at
most 3 bytes each: by calculation, under 96 kB for the 8.2 GB matrix. It goes to etcd with the job's record, at most
once in 0.4 s (a client saw about 70 checkpoints), and no step waits for it.

## A thousand right-hand sides

```sh needs=time
bench/run solve -n 32000 --precision fp64 --pin --load-cases 1000     # commit c12959c
```

They were solved correctly in 96.9 s, of which 94.6 went to refinement. With the later solves they still took about 100 s
([journal 0303](0303-many-right-hand-sides.md)).

## Growth

```sh needs=time
bench/run solve -n 16000 -d 64 --precision fp64     # and so on
```

| `random` | d = 64 | d = 256 | d = 1,024 |
|---|---|---|---|
| n = 16,000 | 436 | 482 | 441 |
| n = 32,000 | not measured | 603 (755 in the run at c12959c) | 601 |

This is the largest entry of U for the equilibrated matrix, whose own entries are at most 2; `dam` at n = 32,000 has
8.1. The [journal's plot](0021-growth.png) has the table's values, halved. The runs with d = 64 and 1,024
were made at b5c42c1, unpinned on a busy machine, so their times are not given.
