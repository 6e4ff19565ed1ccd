# The exceptions to the ten minutes (one open)

We were asked that a job resumes from its last checkpoint, "losing at most 10 minutes of work". [The list](../docs/promise-list.md) stars six exceptions that our documents made to that.

| | the exception | what became of it |
|---|---|---|
| X24 | Solved right-hand sides are lost with the coordinator. | Fixed: [0650](0650-solved-right-hand-sides-start-again.md). |
| X25 | Lost work leaves out the recovery, and waits. | It takes nothing back. |
| X26 | With other rounding, a job may start again. | Fixed, but the budget is open in one case: [0652](0652-other-rounding-starts-a-job-again.md). |
| X27 | If the store refuses or delays snapshots, the budget may be exceeded. | Open. |
| X29 | At full size the ten minutes are calculated. | It takes nothing back, and is still so. |
| X30 | Crashes that come faster than replays hold a job up. | It takes nothing back. |

**X25.** Work that is lost was done, and must be done again. The promise bounds how far a fault sets a job back, as the interval between checkpoints does. It cannot bound the delay:
a job that loses half of its workers with an hour to go ends an hour later, though it lost nothing. While a job waits for a hung worker or stands still, it finishes nothing that could be lost,
and what the other workers finish meanwhile is kept. The delay is reported apart, as `recovery_s`.

**X29.** That says what evidence there is, and frees the service from nothing: the same limit on unsaved work applies at every size. `LostWork` and the fault tests check it with small budgets.
Measuring it takes 256 machines, and that was not done.

**X30.** Each of those crashes finds the checkpoint, and loses no more than the budget. But a promise that lets a fault cost ten minutes allows no progress under faults that come more often than that.
Once they stop, the job ends. The cost is real, and [0214](0214-faults-faster-than-recoveries.md) has a design that would lower it.

**X27 is open.** Snapshots and saved batches get only the room that no job needs to end. On the smallest disks that are accepted, there is none, and a minority's late crash loses all that
its workers did: 769 s at n = 250,000 in FP64, by calculation. `LostWork.StaysWithinTheBudgetOnTheSmallestDisksToo` is expected to fail, and its twin on larger disks passes.
`lost_work_s` tells the truth in both.

- Waiting for room would keep the budget, and hang the job for good.
- Refusing a job whose snapshots might not fit would keep it for full disks. It raises the least disk by half, for jobs that mostly end in low rank and take no snapshots. It was not tried.
- For a store that is only slow, the arithmetic already waits, until it has waited for the budget and three quarters of the epoch. Waiting without limit lowers the job's rate, and with it what may be unsaved, without end.
