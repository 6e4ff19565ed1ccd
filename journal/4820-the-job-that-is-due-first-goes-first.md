# The job that is due first goes first

**Problem.** At [the peak](4460-the-peak-again.md) a solve of 90 s took 200 to 1,000 s beside others, while the workers idled for 45%. A worker ran tasks in the order in which they came, and its connections took equal turns on a link.
So a job's share grew with the number of things that it had waiting. A compression has dozens, and a pass has one. Every step waits for its busiest worker, and there each job waited for all the others.

**The invariant.** A fiber has its job's *due* time. The plan of an epoch brings it to the worker, and the session's requests, scopes and replies inherit it. One class, `DueShares`, says whose turn it is in the compute lane, in a connection's queue and in a link's line.

| option | |
|---|---|
| strictly the oldest first | A young job's requests would get nothing for minutes, and be hedged or given up. Not built |
| `ThreadScheduler`, as dense jobs have | It needs one launcher for each job, and low-rank jobs offload from some thirty places |
| niced threads | A thread cannot get its priority back without privileges, and each needs its own scratch memory. Not built |
| the time in every request's envelope | It would also order reads from the store. The envelope has no room that format 5 ignores |
| by age alone | A small job would get a sixteenth beside three large ones |
| **fair queueing with weights of 1, 1/4 and 1/16, by the start plus four times the expected time** | chosen. The weights and the four were not varied |

**A wrong guess: that a sorted queue would do.** A pass posts its next task only once it has heard that the last has ended, and by then the thread has begun another job's. In the lane's test, 1 of 20 such tasks went first.
So the lane keeps the turn for three turns of the loop, if the job that has just had it would win again. Then all 20 do. A fixed wait of milliseconds would idle the core after every short task.

**The gain.** Three coded `dam` of 7,000 start together on four workers with a core each, in four sites. Seconds, on a busy machine, one run of each row.

| | alone | the three end after | beside a stream of load cases | those load cases; alone |
|---|---|---|---|---|
| before | 5.2 | 11.1, 11.7, 11.9 | 12.8, 13.9, 17.0 | 5.8, 7.0, 4.3; 3.0 |
| after | 4.6 | 6.6, 8.8, 10.5 | 8.3, 11.9, 14.6 | 5.9, 4.8, 3.9; 2.7 |

The links were not capped, so that is the lane's gain. The links' is shown only in their model: one connection of the earlier job gets 80% of a link beside 63 of the later, where equal turns give it 1/64.

**What is not ordered.** A task that has begun runs to its end. The lanes for steps and for disks, reads from other workers' stores, and the receiving of bytes go as they come. Dense jobs and load cases share one place in the order, so a load case can still wait behind a dense job's rows on a link.
On a saturated worker the third job runs up to 22 times slower than alone.

**Tests.** `DueShares.*`, `ComputeLane.AChainOfTasks*`, `Frames.OfAnEarlierJob*`, `Pacing.AnEarlierJobs*`.
