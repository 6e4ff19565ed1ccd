# One merge for a restore and an import

**Found by** independent tests of restore and import.

| how it showed | cause |
|---|---|
| An import dropped a pinned matrix, if its id had been solved again with the same bits | An equal input and x passed for the same job, though it was another submission with its own matrix |
| A job that was restored without its matrix never got it from a later backup, nor from an import | Neither compared the pins of a job that the cluster knew |
| Two backups, with a user removed between them, gave her later jobs to the admin and freed her spent ids | The user whom the first had added passed for a namesake |
| A restore gave back a lost x but not the job's lost record, so the job went with the voters' disks | The job table said that the record had been written |
| A restore left out a spent id that an upload had, and exited with 0 | The report passed over deleted jobs |
| A repeated restore did not name the jobs that its first part had set running, nor the users without tokens | It named only what it had added itself |

**Fix.** [`merge.hpp`](../src/node/jobs/merge.hpp) has the rules, and both callers use them: a job's fate, and the merge of two pins. A founding from an old database has only one history, in which the later record wins. All three tell the matrix's record what they know through [`matrix_findings.hpp`](../src/control/jobs/matrix_findings.hpp).
A user is the same one if the backup and the cluster have one of their jobs in common, or if the cluster's has neither a job nor a token.

The first fix of the import held only if no generation had been founded since the second submission. A root lists a record by its input and x, so the imported one then passed for the cluster's own, and never reached the merge.

## Decisions

- **A restored pin keeps the time of its last change.** Giving it back its time used to count as a change, after which no later backup's renewal was later.
- **A job without its matrix keeps no running pin, but it notes one that was over.** So a backup with the matrix adds the pin in any order, and cannot revive one that had ended.
- **A pin that its owner has given up ends on either side,** unless the other has changed it later. Making up for an outage is such a change, since no field tells it from a renewal. So an import after a forced recovery ends hardly any, and errs towards keeping the matrix. One that has only run out in a backup does not end the cluster's, since earlier releases took a pin for over during an outage. Nor does one that was dropped because the matrix was gone: that is when a backup is needed.
- **A backup without the matrix renews a pin that runs,** and a short pin in the new cluster does not hide a longer one of the job's options. An independent test found both missing. A renewal that comes before the matrix is still lost, until that backup is restored again.
- **A user who has a token, and no job from an earlier backup, passes for a namesake.** Nothing in the users' records tells the two apart, and the other guess would give a stranger the jobs. That needs a number for each user.
- **A deletion that only the backup or the imported disks know ends no job.** So here the order matters. The cluster may have shown that job since, and an import that deleted one was once a bug. A job that stays can be deleted again, and a result that is erased cannot be had again. Letting such a deletion win safely needs a note of whether the job has been shown since it came back.

**Tests.** `Merges.AnyOrderAndRepetitionOfBackupsGiveTheSameRecords` restores four backups in all 24 orders, and twice, with and without a rival for the id. See also the other `Merges.*`, and `test_backup.py`.

**Cost.** A restore takes one more inventory for each job that the cluster knows, and writes one more record for each job whose pin had ended. Not measured.

## Open: a job that had not ended runs again at once

If it had been solved in the lost cluster, its id yields a second x. It should wait, paused, until its owner repeats the command. That needs the next format:

- a cause of a pause that the release before does not take for a retry that is due;
- a field in the job's record in the store, since a founding resumes every paused job;
- a repeated commit that ends the pause.

`test_a_restored_job_that_had_not_ended_waits_for_its_owner` is expected to fail until then.
