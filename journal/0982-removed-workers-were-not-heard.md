# Removed workers were not heard, and a job was lost

Found by an independent tester of [0981](0981-two-halves-saw-two-recoveries.md).

**How it showed.** With five of eight workers down, the voters started on empty disks, `recover --force` made lineage B, and the five were removed. Later only those five ran, with the voters on their old volumes, lineage A, and solved a job.
Then the voters were on B again, and the five returned. Nobody asked for a recovery, and the job was unknown.

**Cause.** A went on with no recovery, and so under the id that B lists as reconciled. B's endorsement asks no removed worker, and a worker that had been given up reported nothing when it returned.

**Fix.** A removed worker that returns with a disk of such an earlier etcd has the recovery repeated, like one that the recovery never knew of.

**Test.** `SwappedVoters.AreFoundOutByRemovedWorkersThatWentOnWithTheOthers`, which fails without the fix.

**Cost.** One more `recover` when such a worker returns with its disk and is let in. Until then, B cannot know of the job.

**The fix at first caused a loop,** as a second independent tester showed. A removed worker that its full site kept out stayed removed, and had every recovery repeated.
`ALargeSite.ThatKeepsARemovedWorkerOutIsNotRecoveredAgainAndAgain` guards against that. Having it ask only once ended the loop, but lost jobs: see [0983](0983-a-worker-that-was-kept-out-was-never-heard.md).
