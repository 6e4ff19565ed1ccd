# A cached matrix is neither moved nor repaired (open)

Found by a tester of the operator's tools.

**How it shows.** Workers are retired, or their disks replaced, one by one and by the runbook. A load case on a job of minutes ago is then refused, "has been evicted", though the disks are nearly empty.
Results are kept, and the same matrix can be submitted again.

**Cause.** Repair, `drained` and `may-stop` all pass over buckets that are only a cache.

**A fix to try.** Let repair keep two copies of a cache while there is room, and let `drained` and `may-stop` wait for that. None has been tried.

**Test.** `ACachedMatrix.OutlivesDisksThatAreReplacedOneByOne`, expected to fail.
