# Why a replay took six minutes

**Problem.** With a site cut off at step 30 of 147 (n = 150,000, FP64, 256 machines), 50 s of lost arithmetic took about 370 s to repeat.

**Wrong guess:** the store's repair, or reading the input again. The job's polls say otherwise. The replay had begun 30 s after the cut, and then
advanced evenly, at 12 s a step. That is 1.2 GB through one link, or sixteen panels of multipliers.

**Cause.** Multipliers flow down a chain, but a worker that asks for an old step goes straight to the origin, since the chain has forgotten it.
In a replay every step is old. So one worker sent each 77 MB to all who needed them, and the next step waited for it.

`forecast` now loses workers too. With 69 Gflop/s and 100 MB/s a worker it gave 381 s for that run, with no repair and nothing fitted.
Its seconds until the job passes its old step:

| route for replayed multipliers | that run | all pausing | cut at step 110 | one worker lost, all pausing |
|---|---|---|---|---|
| from the origin, as before | 381 | 406 | 1,184 | 53 |
| a chain in each site, from the origin | 85 | | | |
| a binary tree in each site, from the origin | 107 | | | |
| one chain through all sites | 140 | | | |
| trees, whose roots form a chain | | 109 | 227 | 61 |
| **chains, whose heads form a chain** | **69** | **93** | **172** | **40** |

    build/bin/forecast -n 150000 --scalar-bytes 8 --gflops 69 --link-mb 100 --window-mb 330 --unevenness 0.25 --lost-workers 64 --lost-at-step 30

The bytes in all are the same, 3.1 GB a worker; the busiest sent 13.6 GB, and now 4.7. Only workers that need a step are in its chain, so the plan
now says where each tile starts. **These are forecasts.** It leaves out noticing the fault and reading the input, and its healthy run is twice as fast as the real one.

**Repair** still matters a little: after a site is lost every block is encoded again, at 16 MiB/s a worker, on links of 70 to 230 MB/s. Beside a job it now goes at a
quarter of that, unless a block has lost half its tolerance; a site's loss leaves about 70 of the wanted 95. Scrubbing yields likewise.

**`lost_work_s` stays as it is.** Its rate is the job's own, so it has the healthy run's bytes in it, and it is what the promise bounds; `recovery_s` is the wait.
The forecast's replay of a site takes 2 to 3 times the lost work, because three quarters of the workers receive a whole panel of multipliers for a few tiles each. At
n = 250,000 in FP64 that is 345 s at step 120, and 464 s at the very end. Pricing it into the snapshots would have the full-size job save most of its tiles,
which costs about as much as its upload, in every healthy run.
