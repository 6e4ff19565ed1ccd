# The ten minutes at n = 250,000, by calculation

FP64 is the worst case, and has not been run at this size. **These rates are measured, with security on, and the rest is calculated.**

| rate | from [the run](../bench/runs.csv) of `dam` | commit |
|---|---|---|
| 26.7 Gflop/s a worker while factoring, with all transfers; 1.69 matrices between sites | n = 125,000, FP64, [on 64 machines](1726-past-runs-on-64-machines.md): the same 1.95 GB a worker | `24f8842` |
| 6.1 MB/s a worker into the store; 2.59 bytes between sites for each | the upload of n = 250,000 [on 256](1727-past-runs-at-the-full-size.md), whose machines also paused and generated the rows | `706b0e8` |

The rate carries over from 64 machines to 256: in FP32, with pauses and a crash, a worker reached 37.7 Gflop/s on the former and 37.4 on the latter.
So the factorisation's 1.04·10¹⁶ operations take 1,525 s, and send 845 GB over twelve one-way links. A silent worker is given up after 12 s.

| fault, at the very end of factoring | share of the tiles | lost without snapshots | with them |
|---|---|---|---|
| one worker | 1/256 | 18 s | |
| one site | 1/4 | 393 s | |
| 127 workers | 127/256 | 769 s | 519 s |

Only the last needs snapshots. A worker may have 0.85 × (600 − 3.5) × 256/127 = 1,020 s of its arithmetic unsaved, and starts
saving at 715 s. By then its unfinished tiles hold a second of work in every 2.25 MB. To stay under the limit it must save 505 s
of work, 1.14 GB, in the 810 s that remain. For all workers that is 755 GB between sites.

| links | WAN capacity | the solve takes, on average | saving takes | so |
|---|---|---|---|---|
| 10 Gbit/s | 15 GB/s | 0.55 GB/s | 190 s, bound by the workers | no waiting |
| 1 Gbit/s | 1.5 GB/s | 0.55 GB/s | 800 s, bound by the links | it only just keeps up; if not, the arithmetic waits, and the bound still holds while it factors |

A fault that takes the coordinator while it refines also takes the unsaved refinement: up to 30 s of solved batches, or 60 s with helpers, and the batch under way, for which we take the 129 s
[measured in FP32 with faults](1727-past-runs-at-the-full-size.md). Those 159 s come off the workers' limit, which falls to 0.85 × (600 − 3.5 − 159) × 256/127 = 750 s.
**But refinement does not wait for snapshots,** so the loss of 127 workers then depends on the store:

| the store | a worker's unsaved arithmetic | lost: 12 s + arithmetic + 159 s |
|---|---|---|
| keeps up, as at 10 Gbit/s | within the lower limit, 750 s | 543 s |
| is bound by 1 Gbit/s links, and saves a second of work each second once factoring is over | 1,020 − 159 s | 598 s, with no margin |
| saves nothing during the refinement | 1,020 s | 678 s, **over the budget** |

**Lost work is not the time to recover**, which is `recovery_s`. Fewer workers do the replay, they fetch rows again, and each needs a whole
panel of multipliers for a few tiles. The service reported these in [the runs on 256 machines](1727-past-runs-at-the-full-size.md), at `706b0e8`:

| job | fault, about half-way | lost work, s | recovery, s |
|---|---|---|---|
| n = 250,000, FP32, all pausing | one machine destroyed | 1.5 | 31, and the replay took about 120 |
| n = 150,000, FP64 | one site cut off | 59 | 172 |

At that ratio, a site lost at the very end of the job above would hold it up for 19 minutes. No run on 256 machines has lost a whole minority.

