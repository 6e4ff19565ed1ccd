# Tiles that were set aside were blamed on a running job

Found by an independent tester. It is a gap in the fix of [0856](0856-cached-factors-were-blamed-on-a-running-job.md).

**How it showed.** On four workers of 600 MiB, a dense job lost four coordinators and was set aside. A low-rank job that fits then failed for good with `out_of_memory`, even after the first was cancelled.

**Cause.** A worker keeps such tiles if they seem to fit. When its process was full after all, it neither dropped them nor counted them as a neighbour.

**Fix.** They count as a neighbour, so the shortage is a passing one. They are also marked, and the next job that is given room evicts them, saving them first if their job has not ended.

**Test.** `FullProcess.HasTheTilesOfAJobThatIsSetAsideEvictedBeforeItBlamesARunningJob`, which fails without the fix. In the tester's case the job was then solved. In another run it had not ended when the case gave up after 200 s, which is less than a pause lasts.
A second tester saw it paused at most once on four workers, and then solved.

**Cost.** The low-rank job is paused, on many workers perhaps several times, or an `auto` job goes dense. The other job reads its tiles back from the store.
