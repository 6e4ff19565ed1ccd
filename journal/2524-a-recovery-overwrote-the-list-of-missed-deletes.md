# A recovery overwrote the list of missed deletes

**Found by** an independent check of the fix of [2503](2503-a-committed-id-went-to-other-data.md).

**How it showed.** A delete found no job while the disks were full. After a restart of the whole cluster, its late copy deleted a later job, though no disk was lost.

**Cause.** Every founding put the store's copy of a list over the voters' own, which was later.

**Fix.** It enters the union of the two. Their revisions could not decide, since the voters' may be of another history.

**Test.** `MeantJob.ALateCopyFromFullDisksEndsNoJob*`.

**Cost.** A founding reads those keys before it writes any.
