# A deletion lost to the order of the backups

**Found by** the test of all orders in [4604](4604-one-merge.md), which left these three open.

| how it showed | cause | fix |
|---|---|---|
| A job was deleted between two backups, and stayed if the earlier was restored first. An import ended no job either | A tombstone continues any job with the same input, and an import had once deleted a later submission ([1802](1802-an-import-deleted-the-clusters-job.md)) | A tombstone keeps the number of its upload, which never recurs. It deletes the job that has that number, and no other |
| A removed user got a token between two restores. Her later jobs went to the admin, and her spent ids were free | Without a job in common, nothing told her from a namesake | Each user gets a random number before the first backup that has her, and a removal keeps it |
| A renewal was lost if its backup came before the one with the matrix | A job without its matrix kept no trace of a pin that ran | `Pin.without_matrix` notes it. It holds nothing, and counts once a backup or an import brings the matrix |

None needs the new format: the release before may ignore these fields.

## Decisions

- **A later pin outranks a deletion.** A frozen worker can write the record of a deletion that its client was never told of, and an owner who has pinned the job since wants it. The tombstone's `ended_at_s` is the time of the deletion.
- **Having been shown, or shared, does not.** 4604 asked for a note of that. But then reading a job between two restores would decide the outcome, and every `status` would be a write.
- **An outage is no renewal.** Making up for one changed the pin's time, so after a forced recovery every pin looked renewed, and outranked all that an import knew. The pin now keeps the time of its owner's last word beside that. A release that does not know the field makes it void by any change, which errs towards keeping the matrix.
- **A removal wins over a token that was given since.** In the other order no token could have been given. The restore names the users and the jobs that it has ended.

**Tests.** `Merges.ADeletionWinsInEitherOrderAndGivesTheRoomBack`, `Merges.ARenewalThatComesBeforeItsMatrix…`, and `test_a_removed_user_who_was_given_a_token…`.
Four tests had stated the old rule, and now state the new one: `AnImport.DeletesWhatWasDeleted…`, `LostKnowledge.AnImportResumesNoShare…`, `Merges.AnImportGivesARestoredJobItsPin…` and `test_a_restore_only_adds`.

**Cost.** The first backup that has a user writes the accounts once. A renewal without its matrix takes one more record.

**Left.** A job that was set aside as the admin's is not found by its tombstone, which lacks the digest of x that the new id is made of. Jobs from before uploads had numbers are not deleted by a merge. Backups of format 5 know users only by their jobs.
