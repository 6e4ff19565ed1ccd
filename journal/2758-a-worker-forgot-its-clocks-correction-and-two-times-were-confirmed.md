# A worker forgot its clock's correction, and two times were confirmed

Found by a run of the whole suite, in which `test_clocks_that_are_hours_apart…[restart-behind]` failed once.

**How it showed.** After all workers had restarted, a job's seconds were out of range. The worker that took its commit had not yet confirmed the time. The log also showed workers that had confirmed times five hours apart, for two seconds.

**Cause.** Since [2359](2359-one-wrong-clock-among-a-bare-majority-ended-new-pins-and-tokens.md), a worker that disputes the coordinator's guess asks the clocks itself. A correction that it found that way reached no heartbeat, so its next process began with the wrong clock. And where the two middle clocks differ, each such worker chose the one nearest to itself.

**Fix.** A confirmed correction that differs from the last heartbeat's calls for a heartbeat, however it arose. Only the coordinator chooses between two middle clocks.

**Test.** `ClocksThatAllDiffer.*`, both seen to fail. The cluster test is unchanged.

**Cost.** One heartbeat. Among such clocks, a worker's time is confirmed two heartbeats later.
