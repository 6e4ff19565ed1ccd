# A dead disk vouched for its pieces

Found by the review of 0cc5034.

**How it showed.** Three disks of eight returned EIO while their processes lived on. Nothing was repaired, `cluster` gave an all-clear, and the next minority took 5 of 8 results.

**Cause.** A worker lists its pieces from memory, and nothing concluded from an error that the disk was dead.

**Fix.** All of a worker's calls to its disk pass through a `DiskMonitor`, which writes, syncs and reads a page every 10 s and after each error. After failures in three
different seconds of a minute, the worker lists itself as down and is torn down with its ports, so no other code has to know of dead disks. The process waits until
the test passes, and makes a new worker, which reads the disk afresh. A full disk passes. Until the worker has left, the roll call of [0601](0601-repair-missed-wiped-disks.md) leaves it out.

**Why the simulation missed it.** Its disks could be full, empty, old or damaged, but never returned an error. Now their reads, writes and syncs can fail.

**Tests.** `DeadDisk.*`, `KeepsEveryPromiseWhileDisksReturnErrors`, and the dead disks of `ASecondMinorityTakesNothingAfterAnAllClear`.

**Cost.** One fsync every 10 s, and 4 KiB of disk. A disk that can still be read but not written serves nothing, so if most disks are in that state, results wait for them.
A worker that has left stays out for at least 10 s.

**What an independent attack found.** A disk that failed only the reads of its segments passed the roll call, and went on vouching. After an error other than EIO it did so for ever, however many
reads had met it. The roll call now reads a byte of up to 128 segments, others each time, and of all if one fails. A file that cannot be read is *set aside*: its pieces are not listed, so repair
replaces them, and they come back if it can be read again. Test: `LocalStore.NeitherListsNorDeletesThePiecesOfFilesThatCannotBeRead`. A worker that cannot read even its new files stays in the cluster,
and `cluster` shows the lower tolerance until the disk is replaced or the worker stopped.
