# Two halves of the workers saw two recoveries, and a job was lost

An independent tester attacked [0980](0980-a-lineages-id-came-back.md). With half of the workers down, the voters started on empty disks, and `recover --force` made lineage B.
With the other half down, they started on their old volumes, lineage A. After another `recover --force`, a job was solved. Then all workers came up, with the voters on B. The cluster served at once, and the job was unknown.

**Cause.** A never heard of B, so it kept its id. B lists that id as reconciled, and ignores its bookmarks once half of the workers have adopted B. But the other half is enough to anchor a decision.

**Fix.** Every recovery ends with a new id, which no other etcd can list.
The id keeps its stem and gets a new suffix. Bookmarks of earlier ids with the same stem are still checked, so a worker that was given up, and returns knowing better, has the recovery repeated as before.
We did not make `poll` stricter instead: after a recovery without three of eight, one more absent worker could then have stalled the cluster.

The tester also saw that, after a recovery that no worker saw end, the error named live workers among the missing. It leaves them out now.

**Test.** `SwappedVoters.AlsoIfEachRecoveryWasSeenByAnotherHalfOfTheWorkers` and `BlameOnlyTheAbsentAfterARecoveryThatNoWorkerSawEnd` fail without the fix. `AreFoundOutByWorkersThatWereGivenUpAndKnowBetter` guards what the stem is for.

**Cost.** Each recovery adds an id to the lineage's record, and ids are 33 characters long after one. No format has changed.
The costs of 0980 now also follow a recovery that only vouched for the voters. A worker with an empty disk that joins just as a recovery ends may have it repeated.
After a recovery that only vouched for the voters, a second `recover` is no longer refused for want of `--force`, as after any other.
