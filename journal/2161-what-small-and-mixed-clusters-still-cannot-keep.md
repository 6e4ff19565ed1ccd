# What small and mixed clusters still cannot keep

**Found by** a reading of the tests' history. 50194973 made such clusters refuse a long dense job, and replaced two expected failures by tests that pass. But the old jobs are still taken, and still lose more than the budget.
Both tests are back with their own workloads and limits, as expected failures: `LostWork.IsExpectedToFail…` and `OtherRounding.IsExpectedToFail…`.

**Cause.** A job's length is judged at 10 Gflop/s a thread, and these workers are far slower.

**Not fixed.** On the smallest disks A with its parity takes 3.9 of 4.6 shares, and snapshots would take 3.9 more. Refusing by measured speed would let passing slowness refuse sound work.
For the mixed cluster, snapshots that are all of one step could serve workers that round otherwise. That was not tried.

**An acknowledged job that fails for want of room** is the same limit. Whether a matrix compresses is known only once it is stored. Refusing all that could not go dense would refuse the jobs that these clusters do solve,
and going on without snapshots breaks the ten minutes. So it fails, with its reason, and its matrix stays.

**The pinned job that was unacknowledged after 23 minutes** in [1708](1708-the-final-figures.md) had its answer at 21.8 minutes, by the same table. The other jobs were acknowledged up to 4.3 minutes after their answers. So the table shows no hang, only a run that ended first. It was not run again.
