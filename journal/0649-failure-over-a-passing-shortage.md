# A job fails for good over a passing shortage (open)

Both tests are expected to fail.

| how it shows | cause | test |
|---|---|---|
| After a worker's restart, a small job with `--method low-rank` starts beside a large dense one, and fails: "the factors outgrew the memory". | The queue takes the dense job's tiles to be spread over all workers again. A worker counts the other job's tiles, and the ladder takes the shortage for the job's own. | `Schedule.AJobWaitsForTheMemoryThatARunningOneHasTakenSinceAFault`, which shows the start and not the verdict |
| A job that was committed during a drain fails as "too large for this cluster", though the drain was undone before its turn. | `too_large_for_dense` is decided once, at the commit. | `TightCluster.AJobThatCameDuringADrainIsSolvedOnceTheDrainIsUndone` |

By arithmetic, FP64 at n = 250,000 on workers of 4 GiB passes the same limit once a site is cut off. That has no test.
