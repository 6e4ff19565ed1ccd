# A borrowed matrix was erased before the borrower's ending was on record

Found by an independent attack.

**How it showed.** In reading the collector, while attacking the fix for [old voter disks](0603-old-disks-outvote-the-truth.md). A load case is acknowledged, and the job whose
matrix it shares is deleted, or its cache expires. The load case ends, and the collector erases A. If the voters go back in time or are rebuilt before that ending is on record,
the load case is unfinished again, and has no matrix.

**Cause.** A job's own input was kept until its ending was on record. What it borrowed was kept only while it was in the queue, which it leaves as it ends.

**Fix.** When a borrower ends, its listing moves to `borrower/` in the same transaction. The collector reads that too. It goes with the note that the ending is on record.

**Test.** `KeepsABorrowedMatrixUntilTheBorrowersEndingIsOnRecord`.

**Cost.** One more key in etcd for a moment, and one more range for the collector to read.
