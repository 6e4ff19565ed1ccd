# A power cut cost more than the budget, and repeated faults still held a job up

**Found by** reading the promises, which covered a power cut and then exempted it. And by `LostWork.LetsAJobGetOnBetweenFaultsThatAreOverABudgetApart`, when a new timer moved its seed: of eight seeds, three failed. So [1530](1530-keeping-the-ten-minutes-or-refusing.md) had passed by luck.

**Cause.** A dense job's snapshots were planned for the loss of a minority, so each worker had over twice the budget of its own time unsaved. A power cut lost all of that. A site's loss left half of its tiles with no snapshot, and their replay outlasted the time to the next fault.

| tried, on eight seeds | the job gets on |
|---|---|
| as it was | 5 |
| a long recovery saves finished tiles first | 4 |
| **plan for the loss of all holders** | 8, and the first fault costs 16 to 19 s where it cost 47 to 51 |

On the smallest disks that take a long job, that alone made things worse: superseded snapshots filled them, and a minority's crash cost 13 s of a budget of 10. So an epoch plans for a power cut only if every disk has room for its snapshots four times over. Otherwise nothing changes, and both faults stay exceptions.

**Tests.** That one, unchanged, and `LostWork.StaysWithinTheBudgetThroughAPowerCut`, which lost 5.1 to 5.9 s of 10 on eight seeds.

**Cost.** Snapshots begin after about six minutes of dense factoring, and no longer after twelve. On slow links the arithmetic waits for them longer. That was not timed on real machines.
