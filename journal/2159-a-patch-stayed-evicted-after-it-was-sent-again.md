# A patch stayed evicted after it was sent again

**Found by** reading the table of matrices.

**How it showed.** By reading, `status` would call its matrix not stored, and load cases would be refused.

**Cause.** Nothing erased the mark of an eviction.

**Fix.** The write that follows a job's check of its input erases the mark of its own patch, as it renews the matrix's record.

**Test.** `AnEvictedPatch.IsStoredAgainOnceItsJobHasCheckedItsParts`.

**Cost.** None.
