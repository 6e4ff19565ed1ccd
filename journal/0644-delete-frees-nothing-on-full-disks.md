# `delete` freed nothing on full disks

**Found by** the review of 0cc5034. Once the disks were full to the last byte, `farsolve delete`, the runbook's remedy, failed and freed nothing. Then `farsolve list` failed too.

**Cause.** A result is dropped only after its tombstone is on record in the store. That needs a page on the same disks, and so does each worker's bookmark of the voters' decision.

**Fix.** Neither needs new room any more. A worker keeps 4 to 16 files of one page, and on a full disk one of them is renamed to become the tombstone's segment.
The bookmark keeps its draft, and on a nearly full disk the two files swap their names. So no page is freed in between for another program to take.
Dropping the result first was rejected: after the loss of the voters, the job would come back as solved, without its x.

**Tests.** `TightCluster.DeletingAResultFreesDisksThatAreWhollyFull` and `JobsAreDeletedAndListedWhileAnotherProgramTakesEveryFreeByte`. `SealedFile` cuts the power while the names are swapped.

**The case again.** `store_delete_frees_nothing_on_full_disks` holds.

**Cost.** 68 KiB of each disk, one more unsynced write for each bookmark, and a field in `StoreWrite`. Spare pages are replaced only when there is room.
A file system that copies on write may refuse even to write over a page.

**What a tester found.** A crash while the names were swapped left the spare page under a third name, and every later deletion failed. Each save now finishes such a swap first, and `SealedFile` saves again after its power cut.

**Deletions that free nothing.** A tester deleted 16 cancelled uploads first. From then on no result could be deleted, and `list` failed, until room was made by hand.
Such a deletion may now take only the first half of the spare pages. After that it is refused with the advice to delete a result, and before the job changes, so `list` goes on working.
The test is `AResultCanBeDeletedOnFullDisksAfterManyDeletionsThatFreedNothing`. It costs a field in `StoreRoom`, and a call to every worker for each deletion of a job without a result.
On full disks each worker makes such deletions one at a time. Nothing orders those of different workers, so [each disk keeps its last pages itself](0779-a-cancellation-on-full-disks-stopped-the-list.md).

**A failed sync in the swap** took a worker with a nearly full disk out of the cluster, until it came back by itself. A file whose sync has failed can never be synced again, and each save began by renaming that file.
It is now replaced. The test is `SealedFile.IsSavedAgainAfterASyncHasFailedAtAnyMoment`.
