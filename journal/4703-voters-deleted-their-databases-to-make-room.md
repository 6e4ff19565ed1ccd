# Voters deleted their databases to make room

**Found by** an independent test of power cuts on full disks.

**How it showed.** Another program filled the voters' disks, and the power was cut. Each voter deleted its sound database, and they founded an empty one. Acknowledged jobs came back from the workers, but a flushed upload was erased.

**Cause.** The database was treated as a hint. It is the only record of open uploads.
The same mistake had three more forms: the old log was deleted before its last commits were replayed; a founding began empty if too few had room for the seed; and it did if the founders did not answer in time.

**Fix.** A founding waits unless a majority of the voters have answered and have room, and no unread database could be the freshest: `may_found()`. The caller rests and calls again, within 30 s.
To make room, a voter first removes the file that etcd has only reserved, saves the log's tail in a small file, and then removes the log. It removes its database only when it joins a cluster that has a leader.

| option | why not |
|---|---|
| Let all but the seed's owner delete | One more lost disk, a covered fault, would take the last copy |
| Record open uploads on the workers | It is a new kind of record, and so needs a new format. It would also let them outlive the loss of all voters' disks |

**A second power cut** inside `replace_old_database`, suspected by reading, was real: the log went before the replayed copy had taken the database's place. The copy is now first moved beside the log, and the next start finishes the rest.

**Tests.** `test_voters_on_full_disks_keep_their_databases` replaces `test_voters_come_back_on_full_disks`, which expected the deletion. It asks all that that did, and for the sample and a flushed upload in both variants.
`Supervisors.FullDisksPutAFoundingOff…`, `Supervisors.SoDoDisksThatHang` and `OldDatabases.LoseNoCommit…`.

**Cost.** Availability: the cluster now waits for room where it used to serve without its open uploads. A caller of the release before still founds an empty one.
