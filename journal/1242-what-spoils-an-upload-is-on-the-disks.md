# What spoils an upload is on the disks

Three holes were found by reading. Each has a test in `spoiled_runs_test.cpp`.

**A name used again.** A commit without digests takes what the run's parts are from an inventory. It refused two versions of a part, but only if both were still there, and had arrived before it looked.
Now the worker that is sent a second version marks the upload as *contradicted* before it answers. The mark is in the job's record, where the commit's compare-and-write sees it. It is never cleared.

What is left cannot be closed by the service: a commit that comes before any differing part has arrived sees one consistent matrix, as far as anyone can tell. Nor is a first version seen on a worker that is down.
Binding a name to a fingerprint of the whole matrix would close both, but no sender of a share knows that.

**An abort** was only in etcd. A new generation may take an upload over from a voter's older database, and a commit would then find the aborted parts. So both marks are also small blocks in the store, and the commit looks for them
beside its inventory. A record of the whole upload would do too, but every upload would pay for it, and a mark costs only those that go wrong.

**A drain or a removal** was reported as done even if it could not be written to the workers' disks. The command now fails with exit 3 until it is, and can be repeated. The exception is a cluster with too few live workers to store anything: removing the dead ones is its only way out.
