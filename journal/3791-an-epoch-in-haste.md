# An epoch begins in haste

**Problem.** With every worker stopping for 2 s in 30, a load case took 7 to 9 s in place of 2. Its commit, its search for factors, its roll call and its inventory each called all workers and waited for each.
One silent worker also tripled the wait for a load case's acknowledgement: a whole copy that was out of sight counted as lost, whatever parity the part had.

**Method.** The simulation, with the client of [`team_jobs.cpp`](../tests/simulation/team_jobs.cpp): 64 workers in four sites 30 ms apart, and `dam` of 4,096. Times are in its clock, from the commit to x.
Work takes nearly no time there, so this measures waiting and nothing else. All workers pause but the one that the client talks to. There are 16 seeds, each with one solve and three load cases.

## What each change gains

Each row adds to the one above. Seconds: the mean, the median, and the worst.

| | the solve | a load case |
|---|---|---|
| before, healthy | 1.70 | 1.45 |
| before, with pauses | 10.1; 9.6; 19.9 | 7.9; 7.9; 14.4 |
| the matrix on [eight pairs](3790-a-team-of-pairs.md) | 6.4; 6.4; 11.1 | 5.7; 5.4; 9.2 |
| the epoch in haste, and inventories that end once they show enough | 3.8; 3.3; 9.0 | 2.3; 1.7; 6.1 |
| a late whole copy of b, x or a record goes to another worker; fewer round trips | 3.3; 3.2; 7.7 | 1.8; 1.7; 3.4 |
| a late worker counts as silent from the start, and gives no sample; patience with a compressor follows its work | 2.8; 2.7; 5.1 | 1.8; 1.6; 4.1 |
| as it is now | **2.6; 2.7; 5.0** | **1.9; 1.6; 3.8** |
| now, healthy | 1.60 | 1.31 |

**The aim of 1.25 times the healthy time is missed:** the means are 1.65 and 1.41 times, where they were 6.0 and 5.5. In the traces that we read, what is left was a stopped coordinator, the ping before a twin is asked for rows, and the commit's wait for a home whose last parts have no second copy.

## Choices

| question | tried or weighed | chosen |
|---|---|---|
| a worker that misses the roll call | Leaving it out makes its twin read twice as much for the whole epoch | It is a member, taken to hold nothing and to round as the others do. Its plan follows its answer |
| when to ask a twin in a pass | Both at once: 3.07 s for the solve and 1.83 for a load case, against 2.75 and 1.79, for twice the reading. One of those 16 solves met the bug below; the medians were equal | Once the reader is late, and then for all its parts. The other way is `kAsksTwinsAtOnce`. Heavy passes were not measured: they could only lose by it |
| the analysis | All workers had it before the rounds began | Each waits only for its own. A worker was then asked for a product before it knew the scales, and the epoch ended. Now it holds that request |
| a load case's first write | Putting it off saved 2.5 round trips, but the simulation refused panels of an attempt that is in no record | It goes beside the roll call |

## Round trips

The slope from 30 to 130 ms, at n = 2,048 and without HTTP, fell from 41 to **38. The aim of 20 is missed.**
Five writes to etcd come in a row, at two to three round trips each: the upload, the commit, the epoch, the attempt and the ending. The next step is to join the first two, and the next two. That changes a job's stages, and was not begun.

## Messages

A load case's requests between workers, without the ring's pings:

| | 256 workers, before | 64, now | 256, now |
|---|---|---|---|
| the epoch: factors, roll call, plans, polls, passes, and finding the parts | 1,439 | 205 | 216 |
| parity: writes, the commit's three inventories, repair's, and hints about retention | 3,584 | 960 | 3,584 |
| records and news of the job | 1,280 | 320 | 1,280 |

So the epoch no longer grows with the cluster, and the rest still does, at 19 for each worker. Six of those are hints that could be two.
