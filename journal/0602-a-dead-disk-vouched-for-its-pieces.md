# A dead disk vouched for its pieces

**How it showed.** Three disks of eight returned EIO while their processes lived on. Nothing was repaired, `cluster` gave an all-clear, and the next minority took 5 of 8 results.

**Cause.** A worker lists its pieces from memory, and nothing concluded from an error that the disk was dead.

**Fix.** All of a worker's calls to its disk pass through a `DiskMonitor`, which writes, syncs and reads a page every 10 s and after each error. After failures in three
different seconds of a minute, the worker lists itself as down and is torn down with its ports, so no other code has to know of dead disks. The process waits until
the test passes, and makes a new worker, which reads the disk afresh. A full disk passes. Until the worker has left, the roll call of [0601](0601-repair-missed-wiped-disks.md) leaves it out.

**Why the simulation missed it.** Its disks could be full, empty, old or damaged, but never returned an error. Now their reads, writes and syncs can fail.

**Tests.** `DeadDisk.*`, `KeepsEveryPromiseWhileDisksReturnErrors`, and the dead disks of `ASecondMinorityTakesNothingAfterAnAllClear`.

**Cost.** One fsync every 10 s, and 4 KiB of disk. A disk that can still be read but not written serves nothing, so if most disks are in that state, results wait for them.
A worker that has left stays out for at least 10 s.
