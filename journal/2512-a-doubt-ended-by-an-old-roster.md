# A doubt ended by an old roster

**Replaced in part:** [3201](3201-no-import-gives-access.md) deletes the counting that ended a suspension. No import gives access.

**Found by** an independent check of the operator's tools.

**How it showed.** The survivors of a forced recovery had missed the cluster's growth. One import then ended the suspension, and a revoked token worked.

**Cause.** Only the survivors' roster said who was unheard.

**Fix.** The members in an imported disk's roster that the cluster lacks are unheard too.

**Test.** `ReturningWorkers.EndNoDoubtWhileLaterMembers*`.

**Cost.** One more call to each imported worker. A doubt can outlast the import of a bare majority of the larger cluster.
