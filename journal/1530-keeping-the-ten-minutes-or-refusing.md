# Keeping the ten minutes, or refusing the job

**Problem.** Four cases still broke the fourth promise: [38](0638-a-harmless-job-is-paused-for-good.md), [52](0652-other-rounding-starts-a-job-again.md), and X27 and X30 of [803](0803-the-exceptions-to-the-ten-minutes.md).

**Small and mixed clusters (X27, 52) now refuse a long dense job.** The ledger already kept room for the snapshots of every job but one that is alone. `scheduler/exposure` closes that gap.

| how to tell that a job is long | |
|---|---|
| its measured rate, after three steps | Catches slow workers too. But a pause in those steps would fail an acknowledged job, and a fault must never cost an answer. |
| the cost model | It learns, so the same job would be taken one day and refused the next. |
| **10 Gflop/s a thread** | Depends on sizes alone. One-core machines reach 27. Workers that are slower still, on such a cluster, remain an exception. |

Only the coordinator knows how workers round, so a mixed cluster fails the job before its dense attempt, and not at submission. A slow store used to make the budget give way. Now only a budget of under ten minutes does, as far as ten minutes.

**Faults over a budget apart (X30).** We first guessed that too much arithmetic was unsaved, and cut the limit to a third after a dear fault. Each fault then lost 9 to 23 s where it had lost 52 to 94,
and the job still made no step in 900 s. A replay lasts as long as the chain of its oldest tile, and the tiles of early columns have so little arithmetic that they were never saved.
Now a recovery that has lasted half of the budget saves every tile, in the background. A healthy job and a usual recovery pay nothing. The test passes as it was written.

**A harmless job that looks deadly (38).** No rule can tell them apart, so one of two things must give: the promise, or our wish that a deadly job never takes the majority. The job now waits half an hour for its operator, who has an alert, and is then retried.
A deadly job that nobody cancels can thus take the majority of an odd number of workers, where nothing restarts them. The service files do. Having a worker restart itself would cover crashes, but not the kernel's killer, so we did not build it.

**Short text and scale-offset** ([1360](1360-the-rounding-of-text.md)). Text of two or three digits counts as rounded if it has 64 different such numbers, over a range of a hundred. Up to three fixed decimals look just like exact numbers, and still count as those.
HDF5's filter states its decimals, and the first row gives the entries' size.
