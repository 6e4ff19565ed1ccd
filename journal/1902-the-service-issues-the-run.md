# The service issues the run

Known since [1645](1645-senders-leave-notes.md), and shown again by two independent checks. A script with a fixed `--run` was started again with a changed matrix. One sender did not deliver, and the commit took its old rows.

**Cause.** A name that a user chooses can recur. Three attempts narrowed the gap with notes, receipts and the batch system's variables. None can work: a sender that never starts leaves the service with the same requests as one slow start does.

**Fix.** `farsolve begin ID`, `Client.begin`, `farsolve_get(job, "run", ...)` and `POST /v1/jobs/ID/runs` issue a run. `Uploads::complete()` treats any other name like no name: its rows count only by their digests, or while their senders stay.
The clients refuse a chosen name before the upload, if the sender can leave. A handle of the C library that sends all and commits may keep one. Notes, receipts and launches are deleted.

A run is 96 drawn bits, and 32 that tie them to the id, so it cannot be pasted into a script for later jobs. Nothing is stored.
Opening the upload at `begin`, as S3 does, was weighed: it needs the shape, and the run would expire while its senders wait in a batch queue, or go with the voters.

A pipe that ends early withdraws nothing. It leaves a gap, which the commit names, and rows that it misread contradict those that are sent in their place.

**Tests.** `test_runs.py`.

**Cost.** Scripts need one more line, and earlier clients with a named run stop working. Each sender saves two writes to etcd and two blocks. Under a chosen name, senders that stay cannot repeat their commit, and a handle sends everything again.
