# A job failed for good over a passing shortage

Found by the review of 0cc5034. Its two cases hold now.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a worker's restart, a small job with `--method low-rank` started beside a large dense one. | The queue took the dense job's tiles to be spread over all workers again. | It reserves by the number of workers that hold them. | `Schedule.AJobWaitsForTheMemoryThatARunningOneHasTakenSinceAFault` |
| It then failed: "the factors outgrew the memory". By arithmetic, so would one beside FP64 at n = 250,000 on 4 GiB, once a site is cut off. | A worker counts the other jobs' tiles, and the ladder took the shortage for the job's own. | The worker says whether its own factors alone would fit. If so, a job that cannot go dense is paused with its checkpoint, and tried again. | `TightCluster.ALowRankJobThatAnotherCrowdsOutIsSolvedAfterIt` |
| A job that was committed during a drain failed as "too large for this cluster", though the drain was undone before its turn. | `too_large_for_dense` was decided once, at the commit. | Each epoch asks again, and counts draining workers, since a drain can be undone later too. | `TightCluster.AJobThatCameDuringADrainIsSolvedOnceTheDrainIsUndone` |

**Cost.** A new field, `PollReply.crowded`. A job that was crowded out waits a minute or more, and twice as long each time. One that goes dense while the drain lasts
spills, as after a loss.

**Attacked** by a tester: by reading only, which found nothing.
