# Shares that were only in etcd

**Found by** an independent check of upgrades, and in [1091](1091-three-gaps-in-the-generations.md).

**How it showed.** A share from before an upgrade went with the voters' disks. An `unshare` that had met full disks was undone in the same way, however much later.

**Cause.** Only the request itself wrote a record of the shares.

**Fix.** Once in each generation the coordinator writes one for each shared job that has none. A worker that fails to write one tries again every ten seconds.

**Left.** If the voters' disks are lost while the workers' are still full, or that worker has restarted, such an `unshare` is undone. It had exited 3, so it was not confirmed.

**Tests.** `UnrecordedShares.*`.

**Cost.** A new coordinator reads the job table once more, and takes an inventory of the shared jobs' records.
