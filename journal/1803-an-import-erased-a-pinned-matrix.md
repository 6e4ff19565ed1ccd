# An import erased a pinned matrix

**Found by** an independent check of `recover`.

**How it showed.** An imported load case pinned a matrix whose id had been used again. One of the two matrices was erased, though `status` called both pinned, and the count of protection never ended.

**Cause.** An id has one matrix's record, and only the upload that it named was kept.

**Fix.** Each use says which upload it means, and an upload stays as its own uses ask (`in_upload`). Keys for each upload would be cleaner, but 6eb1987f could not run beside them.

**Left.** An eviction is recorded only for the upload that was checked last. The other, if it is a mere cache, can show as stored after it has been evicted.

**Test.** `AnImport.KeepsBothPinnedMatricesOfOneIdAndFreesEachByItself`.

**Cost.** Ten bytes for each use.
