# The exceptions to the ten minutes (two open)

We were asked that a job resumes from its last checkpoint, "losing at most 10 minutes of work". [The list](../tests/audit/promise-list.md) stars seven exceptions that our documents made to that.

| | the exception | what became of it |
|---|---|---|
| X23 | A pause drops the job's tiles. | Fixed for lost coordinators: [0651](0651-a-job-set-aside-drops-all-tiles.md), [0804](0804-a-load-case-unprotects-tiles-set-aside.md). And for repeated failure: [0881](0881-a-job-that-kept-failing-dropped-its-tiles.md). |
| X24 | Solved right-hand sides are lost with the coordinator. | Fixed: [0650](0650-solved-right-hand-sides-start-again.md). |
| X25 | Lost work leaves out the recovery, and waits. | It takes nothing back. |
| X26 | With other rounding, a job may start again. | Fixed, but the budget is open in one case: [0652](0652-other-rounding-starts-a-job-again.md). |
| X27 | If the store refuses or delays snapshots, the budget may be exceeded. | Open. |
| X29 | At full size the ten minutes are calculated. | Still so. The calculation holds only if the store keeps up, so it rests on X27. |
| X30 | Crashes that come faster than replays hold a job up. | The budget holds. That jobs go on (C4) is open. |

An independent tester objected to our first account of X29 and X30, and missed X23 in it. All three objections stand.

**X23 is fixed for `repeated_failure`** in [0881](0881-a-job-that-kept-failing-dropped-its-tiles.md).
A pause for `missing_input` still drops the tiles. But no covered fault makes the input unreadable, so that one is outside the promise.

**X25.** Work that is lost was done, and must be done again. The promise bounds how far a fault sets a job back, as the interval between checkpoints does. It cannot bound the delay:
a job that loses half of its workers with an hour to go ends an hour later, though it lost nothing. While a job waits for a hung worker or stands still, it finishes nothing that could be lost,
and what the other workers finish meanwhile is kept. The delay is reported apart, as `recovery_s`.

**X29.** That says what evidence there is, and frees the service from nothing: the same limit on unsaved work applies at every size. `LostWork` and the fault tests check it with small budgets.
Measuring it takes 256 machines, and that was not done. The calculation had left out the refinement: 519 + 129 + 30 = 678 s. Since 0650 the unsaved refinement lowers the workers' limit, and
[the sum](1731-the-ten-minutes-by-calculation.md) is 543 s if the store keeps up, and 598 s on 1 Gbit/s links. Only factoring waits for snapshots, so with a slower store it is up to 678 s. That belongs to X27.

**X30 is open.** Each of those crashes finds the checkpoint, and loses no more than the budget. A promise that lets a fault cost ten minutes allows no progress under faults that come more often than that.
But that excuses only faults under ten minutes apart, and the replay of a site lost at the very end of the largest job takes 19, by calculation. Faults that are 10 to 19 minutes apart may hold such a job up too, which nothing excuses.
Once they stop, the job ends. `LostWork.LetsAJobGetOnBetweenFaultsThatAreOverABudgetApart` is expected to fail: with a budget of 100 s, three sites crash 150 s apart.
They lose 53, 66 and 94 s of work, and yet a job whose steps take under 50 s makes none in 450 s. [0214](0214-faults-faster-than-recoveries.md) has a design that would shorten the replay, and it was not tried.

**X27 is open.** Snapshots and saved batches get only the room that no job needs to end. On the smallest disks that are accepted, there is none, and a minority's late crash loses all that
its workers did: 769 s at n = 250,000 in FP64, by calculation. `LostWork.StaysWithinTheBudgetOnTheSmallestDisksToo` is expected to fail, and its twin on larger disks passes.
`lost_work_s` tells the truth in both.

- Waiting for room would keep the budget, and hang the job for good.
- Refusing a job whose snapshots might not fit would keep it for full disks. It raises the least disk by half, for jobs that mostly end in low rank and take no snapshots. It was not tried.
- For a store that is only slow, the arithmetic already waits, until it has waited for the budget and three quarters of the epoch. Waiting without limit lowers the job's rate, and with it what may be unsaved, without end.
