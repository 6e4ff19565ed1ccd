# A restored job ran again

**Found by** reading [4160](4160-a-restore-adds-one-job-at-a-time-to-a-cluster-that-serves.md), and left open by [4604](4604-one-merge.md).

**How it showed.** A job had not ended in a backup, was solved, and the cluster was lost. The restore ran it again at once, so its id gave a second x, with other bits.

**Cause.** Nothing in a backup can tell whether a job has ended since. Only its owner knows.

**Fix.** Such a job comes back paused, with the cause `restored`. No timer ends that. One of three things does:

- a later backup, which gives it its ending, be that its first x, a failure, a cancellation or its deletion;
- its owner cancels it;
- its owner repeats the submission with the same numbers. Whoever has its x has no reason to.

The mark, `Job.awaits_owner`, is in the job's record in the store, since a founding forgets every pause. The repeat writes a second record without it, so that a founding does not pause the job again.
Format 5 would take the pause for a retry that is due. So the record has the stamp 6, and before `upgrade finish` the restore of such a job exits with 4.
A job that is set aside under a new id does not wait: that id has had no result.

**Tests.** `Merges.AJobThatHadNotEndedRunsOnlyOnceItsOwnerRepeatsIt`, and `test_a_restored_job_that_had_not_ended_waits_for_its_owner`. `test_backup.py` repeats a raw, a coded, a patched and a computed job.

**Cost.** The owner has to act, and needs the input again. Until then the job keeps its room, as any paused job does, and deleting it frees that. The restore's `run_again` and `may_run_again` are now one list, `awaiting_owners`.

**Left.** An owner who repeats the job though they have its x gets a second one. So does one who submits an id from after the backup. Nothing that is left knows of either.
