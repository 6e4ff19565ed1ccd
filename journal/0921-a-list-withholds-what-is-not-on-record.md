# A list withholds only the job that is not on record

This is the rest of [bug 779](0779-a-cancellation-on-full-disks-stopped-the-list.md), which an independent tester found.

**How it showed.** On wholly full disks, after many cancellations at once or after a job had failed, `farsolve list` exited 3 for everybody who may read that job. So nobody could see which results to delete.

**Cause.** A list puts each job's state on record before it shows it, and failed as a whole if one record found no room.

**Fix.** The list shows the other jobs, and gives only the id of that one, with the reason. The command line says so on standard error, and with `--json` adds an entry whose `state` is null, unless `--state` is given.
In Python its state is `"unknown"`. Any failure other than a lack of room still fails the list, so that the client turns to another worker.

Three other answers were rejected:

- The ending could still be undone by a loss of the voters.
- An earlier state could take an ending back. The job table is told of a record only after clients may have seen it, and a tombstone does not know how its job had ended.
- Leaving the job out without a word would look like a deletion. For that reason a client must ask with `withhold=1`, and earlier clients still get 503.

**Tests.** `TightCluster.AResultCanBeDeletedOnFullDisksAfterAllWorkersHaveEndedEmptyUploadsAtOnce` no longer has an expected failure. `AJobThatFailsOnFullDisksIsWithheldFromTheListUntilThereIsRoom` is new. Both fail without the fix.

**The case again.** A tester had stopped the list with one cancellation of an upload with rows, while another program took whatever was freed. Now the list names that job and shows the rest, and the results can be deleted.

**The attack.** Another tester found that Python called such a job unacknowledged, which it no longer does (`test_a_withheld_job_is_not_called_unacknowledged`),
and that the audit took a withheld state for "paused". The audit now counts such a list as no answer, as it did when the list failed.

**Cost.** Each list tries those records again, 16 at a time, which took 4 s with one of them on eight workers. A script that reads `list --json` can meet an entry with only `id`, `reason` and a null `state`, where it used to get exit 3. `status` of that one job still exits 3 until there is room.
