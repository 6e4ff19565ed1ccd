# No user could be removed on full disks

**Found by** an independent check of the operator's tools.

**How it showed.** `user remove`, `user set` and `token add` were exit 3. After a loss of the voters' disks, the removed user's token worked again.

**Cause.** A worker's copy of the accounts needed a free page for each save.

**Fix.** It keeps room of its own, as the standing does. Accounts that outgrow their pages, or have never been saved, still need a free one.

**Test.** `LostKnowledge.AUserIsRemovedForGoodOnFullDisks`.

**Cost.** A second file of that size on each worker.
