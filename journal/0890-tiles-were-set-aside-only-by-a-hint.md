# Tiles were set aside only by a hint

**Found by** reading the fixes of [0651](0651-a-job-set-aside-drops-all-tiles.md) and [0804](0804-a-load-case-unprotects-tiles-set-aside.md).

**How it showed.** In the simulation, the news that a job was set aside was lost, and another job needed the memory. The first lost 88 to 100% of its tiles, where snapshots allow for half.
Tiles that a load case had replayed on restarted workers were dropped unsaved too. Those were 2 to 4%, and had been lost once already.

**Cause.** A worker marked its tiles as set aside only when `JobNews` came. That is sent once, by a coordinator that may crash first, and a restarted worker has had none.

**Fix.** Before it makes room for a job, a worker reads the paused jobs if it has dense tiles in doubt: those of a job that it has stopped and has not heard to be solved, or those that it first got in a load case.

**Tests.** `SetAside.AJobKeepsItsWorkAlthoughTheNewsOfItsPauseIsLost` and `SetAside.AJobKeepsTheTilesThatALoadCaseHasPutOnRestartedWorkers`. Both lose those tiles without the fix, and pass on twelve seeds with it.
`Stall.AJobThatIsPausedForRepeatedFailureKeepsItsWorkAlthoughTheNewsIsLost` loses all 96 tiles if that cause of a pause is not looked up.

**Cost.** Only such a worker reads from its nearest voter, for three seconds at most.

**Limit.** The tiles still go if the news is lost and that read fails too, or if by then the job is back in the queue behind the other.
