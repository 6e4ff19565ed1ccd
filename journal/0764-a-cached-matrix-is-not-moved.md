# A cached matrix was neither moved nor repaired

Found by a tester of the operator's tools.

**How it showed.** Workers were retired, or their disks replaced, one by one and by the runbook. A load case on a job of minutes ago was then refused, "has been evicted", though the disks were nearly empty.

**Cause.** Repair, `drained` and `may-stop` all passed over buckets that are only a cache.

**Fix.** One rule, in `CacheKeeper`, says which cached blocks get their two copies back. The repair scanners follow it, and `drained` and `may-stop` wait until it names none.

- It names a block that one more loss would take, if every disk has room above the line at which second copies are evicted. Parity that still protects a block is left to do so.
- With less room, it names only a block without a home copy on a worker that stays. So a drain moves even a cache that has been stripped.
- Below the line at which whole caches go, or while the room is asked for, it names none. So repair and eviction do not undo each other's work, and a cache holds nobody up for want of room.
- Caches wait while a scanner has anything else to repair.

A home copy on a draining worker had also counted as the home copy. Its replacement was then marked as a spare, which eviction takes first.

**Tests.** `ACachedMatrix.OutlivesDisksThatAreReplacedOneByOne` and `ACacheOfTwoCopies.*`. All but `HoldsNobodyUp…`, which guards against a new wait, fail without the fix. The case that showed it holds in both its forms.

**Cost.** Drains and the replacement of disks take longer by the copying of caches, and the loss of workers causes some traffic for them. `may-stop` takes an inventory of each cache on the named workers.
A cache still gets no parity back, so several disks that are lost *at once* can take it, as before.
