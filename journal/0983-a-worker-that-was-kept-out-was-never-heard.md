# A removed worker that was kept out was never heard, and a job was lost

An independent tester found it by reading the last change for [0982](0982-removed-workers-were-not-heard.md), which caused it.

**How it showed.** As in 0982, five workers that lineage B had removed solved a job with lineage A. Three of them, one site, were destroyed. The other two returned to B, where their site was full.
They asked for `recover`, which succeeded without them. When their site had room and they joined, nobody asked again, and the job was unknown.

**Cause.** A removed worker asked only once, and a recovery does not hear a worker that is kept out. After that recovery the worker wrote B's id on its disk, as if it had been heard.

**Fix.** A removed worker that a recovery has overlooked keeps the old id on its disk, and so collects nothing. It asks only when its site has room and is not half cut, and it does not join before it has asked.
The next recovery therefore waits for it. Nothing but the disk and etcd remembers this, so restarts and other recoveries in between change nothing. While it is kept out it stops nobody, and its refusal says that it may hold jobs.

**Test.** `ALargeSiteWithoutTwoWhoKnowAJob.HearsThemWhenTheyAreLetIn` loses the job without the fix. The test after it adds a restart and a recovery in between, and
`AHalfCutSite.HasARecoveryRepeatedForItsRemovedWorkerOnlyWhenTheLinksReturn` covers the other way to be kept out. On real processes too, the job was lost before and is found now.

**Cost.** Such a worker joins half a beat later. Workers that are let in at different times need a `recover` each. No format has changed.
As while they are down, B does not know a job that only workers outside hold. And one that has been heard collects the inputs of jobs that are still unknown, so make room for all of them at once.
