# A matrix in thin strips was never solved densely

**Found by** a case of the review at 186af844: a plain HTTP client sends a matrix of order 640 in 40 strips.

**How it showed.** The job was acknowledged. Every epoch then ended with "it should hold that a part is in the matrix", and the job was paused and tried again for ever.

**Cause.** A worker checked the numbers of a dense plan's parts against the count of raw parts. A coded matrix's parts are its strips, and a cut may have more of those.

**Fix.** For a coded matrix the bound is n. The case is now solved. Refusing such cuts would have left the jobs that are already acknowledged unsolved.

**Test.** `Checks.ACodedMatrixMayHaveMoreStripsThanARawOneHasParts`.
