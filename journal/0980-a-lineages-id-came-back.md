# A lineage's id came back, and jobs were lost

An independent tester started the voters without their volumes, then with them, then without again, and ran `recover` whenever asked.
The third time nobody asked: a solved job was unknown, a deleted one was back, and the solved one's id took other data and gave a second x. Restoring backups in the order 0, 0, 1 did the same.

**Cause.** Lineage B lists A as reconciled, and from then on ignores every bookmark of A. But A could go on afterwards, in two ways.

- A kept its id when it recovered the jobs of B. So did a copy that was taken while it awaited recovery.
- If the power failed as B's recovery ended, no worker had adopted B, and A was believed again without any recovery. We found this one by reading.

**Fix.** An etcd draws a new id whenever it learns of another whose jobs it lacks, and lists its old id as unreconciled too.
And while one fault could take all the workers that show a lineage's own bookmarks, those of its predecessors do not count towards an endorsement. If all have answered and too few are left, the recovery is repeated.
So that this is rare, `recover` has the workers save the new lineage before it returns.

**Test.** `SwappedVoters.AreFoundOutOnDisksThatOnceRecoveredTheJobsOfTheOthers` and the two after it, which fail without the fix. The tester's two cases pass on real processes.

**Cost.** `recover` takes about a second longer. An election in that second may ask for a second `recover`. No format has changed.
Disks from before this fix may already hold such a pair of lineages, until the next recovery.
If three of eight workers were given up by `recover`, and return in a power cycle while two others are down, the cluster stalls until those two return or are given up.
A third way for A to go on is in [0981](0981-two-halves-saw-two-recoveries.md).
