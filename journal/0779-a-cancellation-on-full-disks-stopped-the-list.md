# A cancellation on full disks stopped the list

Found by an independent tester. It is a sibling of [bug 44](0644-delete-frees-nothing-on-full-disks.md).

**How it showed.** On disks that were full to the last byte, `farsolve cancel` exited 3 and freed nothing. From then on `farsolve list` exited 3 too, until a job was deleted.

**Cause.** The job was cancelled at the voters, but the record of that found no page. Only tombstones could take the spare ones, and a list shows no ending that is not on record.

**Fix.** A cancellation may take a spare page, on the same terms as a deletion. One that frees nothing is refused, before the job changes, once half of the pages are gone.

**Test.** `TightCluster.JobsAreListedAndDeletedOnFullDisksAfterManyCancellations`, which fails without the fix. The tester's case holds.

**Cost.** Cancelling a job that has no result asks every worker for its room.

**What a second tester found.** After two attempts, the record was larger than a spare page. A cancelled job's record now leaves out its attempts, recoveries, progress and workers, so `recover` does not bring those back.
`TightCluster.AJobWithALongHistoryCanBeCancelledOnFullDisks` fails without that.

It also made many cancellations through twelve workers at once. Each saw a page to spare, so together they took them all, and no result could be deleted any more. Deletions had that race before.
Each disk now keeps the last half itself. Only a job that has stored something gets those, on a second try. In the tester's case the result can now be deleted.
`TightCluster.AResultCanBeDeletedOnFullDisksAfterAllWorkersHaveEndedEmptyUploadsAtOnce` fails without that. It costs a field in `StoreWrite`.

**Endings that find no page.** Those that lose such a race wait until room is made for them, as does a job that *fails* on such disks, or is cancelled with some 800 MB of b.
[The list goes on without their states](0921-a-list-withholds-what-is-not-on-record.md).
