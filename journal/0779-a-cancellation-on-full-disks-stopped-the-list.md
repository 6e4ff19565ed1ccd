# A cancellation on full disks stopped the list

Found by an independent tester. It is a sibling of [bug 44](0644-delete-frees-nothing-on-full-disks.md).

**How it showed.** On disks that were full to the last byte, `farsolve cancel` exited 3 and freed nothing. From then on `farsolve list` exited 3 too, until a job was deleted.

**Cause.** The job was cancelled at the voters, but the record of that found no page. Only tombstones could take the spare ones, and a list shows no ending that is not on record.

**Fix.** A cancellation may take a spare page, on the same terms as a deletion. One that frees nothing is refused, before the job changes, once half of the pages are gone.

**Test.** `TightCluster.JobsAreListedAndDeletedOnFullDisksAfterManyCancellations`, which fails without the fix. The tester's case holds.

**Cost.** Cancelling a job that has no result asks every worker for its room.

**Not looked into.** By reading, a job that *fails* on such disks stops the list too, until a job is deleted.
