# Faults that come faster than recoveries

**Problem.** The first day that ended on 64 machines had a crash every 90 s, and five to eight jobs running. Its first job, of n = 41,772, took 1,256 s
and recovered 18 times. The coordinator's log and the job's timeline showed three things.

**1. Live workers were given up.** Of the day's 183 recoveries, 40 were for a worker that "stopped answering". None had: a crash refuses
connections. A pause of 2 s on a saturated core often made more than 3.5 s of silence. Each mistake stopped every job for 8 s, and had that
worker's tiles replayed. The same had cost the first run of 250,000 two minutes.
- *A longer timeout for all* slows every real recovery on a calm cluster.
- *A timeout that grows with the crew* was built first. It does nothing for 64 workers.
- **Three times the longest silence that the job has seen a worker come back from**, or else the second, up to three timeouts and a twentieth
  of the budget for lost work. The roll call and the test of links wait as long. A job that has seen no pause behaves as before.

**2. Refinement began again after every fault.** It takes 90 s under such load, and that job started it at least three times. We thought of
saving the iterate, but the search also holds GCR's directions, a probe and a condition estimate. It is deterministic, though, so the coordinator
now **remembers each solve and product by the digest of its argument**, up to 96 MiB, and a new search runs through them at once. A residual is
only ever recalled for the very bytes that it was measured for. A new coordinator starts afresh.

**3. Tiles moved for nothing.** A move was priced at 1 s for the new epoch, which took 8 s while workers paused. The price is now what the
present epoch took to begin.

| the same day, on another 64 machines | before | after all three |
|---|---|---|
| recoveries for a live worker's silence | 40 | 0 |
| jobs that moved tiles | 4 | 1 |
| all jobs' refinement, s | 2,531 | 1,953 |
| all jobs' solves, s | 13,447 | 11,894 |
| slowest job, s | 2,253 | 1,832 |

One run each, on machines that differ, and the second also has [0301](0301-the-slow-replay.md)'s chains. The first row is safe; the others may be partly noise.

**What is left, and we had not expected.** A late crash costs far more than its arithmetic. Replaying even one tile takes all of its row group's
multipliers, step after step: 1.6 GB for n = 56,292 in four groups, or 100 to 150 s on these loaded machines, for "9 s of lost work". The tiles are
spread over the survivors, so the next crash usually takes one that is half replayed, and that one starts from step 0 again. One job spent
a quarter of an hour between its last step and its answer. With a crash every 20 minutes this is only a cost; with one every 90 s it is
nearly a livelock. Snapshots would cost each worker as many bytes as one replay. Replay that takes the tile to the multipliers is the design to try.
