# Full disks passed for a stored key

**Found by** reading [2503](2503-a-committed-id-went-to-other-data.md).

**How it showed.** On full disks a `DELETE` without `created_at_s` heard that there was no job. The voters lost their disks, and its late copy ended a later job. A commit could likewise bind an id only in etcd.

**Cause.** `make_key_last` took no_space for success, so as to refuse nothing.

**Fix.** It fails with no_space. Our clients always give `created_at_s`, and a job whose commit finds no page for its key could not store x either.
The spare pages were not used: a script that deletes unknown ids would take them from `unshare`.

**Tests.** `MeantJob.OnFullDisksARequestHears*`, and `ACommitThatIsOnRecordCanBeRepeatedOnFullDisks` for the other side.

**Cost.** On full disks such a request is refused, and such a commit waits for room.
