# A file that could not be examined was taken for empty

A tester of the core found this.

**How it showed.** `stat` failed with EIO for the first seconds after the workers' start. They removed all their segments, though no byte was harmed, and a result was lost.

**Cause.** `FolderDisk::list` gave size 0 for such a file. The store removes a segment without records. The audit log would likewise have been overwritten from its start.

**Fix.** Its size is listed as unknown. The store treats it like a segment that cannot be read: the file stays, and repair replaces its pieces.
Staged pieces stay too, and a log is examined again before it is used.

**Tests.** `RealDisk.DoesNotListAFileAsEmptyBecauseItCannotBeExamined` and `LocalStore.KeepsASegmentThatCannotBeExaminedAtTheStart`. Both fail without the fix. The case that showed it now keeps every segment.

**Cost.** None. As with any segment that is unreadable at the start, its pieces count again only from the worker's next start.

**Attacked** by a tester: it held on a real cluster.
