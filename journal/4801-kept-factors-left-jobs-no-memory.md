# Kept factors left jobs no memory

**Found** by a test that ran two coded jobs on workers of 1,000 MiB, then a dozen single jobs, and then two again. The kernel killed the fullest worker.

**Cause.** Ended jobs' factors stayed until one job's working memory was left, however many jobs ran. They were dropped later only if a sample of the process was large, and the running jobs' factors too. A job also counted its dense neighbours once, as its epoch began, and could be crowded out of an empty worker.

**Fix.** Ended factors are idle accounts of [the ledger](4800-one-ledger-of-memory.md), and leave room for each running job. Neighbours are counted whenever room is asked for. The same test now peaks at 783 MiB, against 661 on fresh workers.

**Tests.** `FullProcess.TheOldestEndedFactorsLeaveEachRunningJobItsWorkingMemory`, and `FullProcess.AJobWaitsForRoomAndForgetsANeighbourThatHasGone`. The first test takes four minutes, so it is not among the regular ones.
