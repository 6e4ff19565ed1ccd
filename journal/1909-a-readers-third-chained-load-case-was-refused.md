# A reader's third chained load case was refused

An independent check of shares found it. Ann shared a load case, and Bob solved each of his on the one before. The third was told that Ann does not share the matrix.

**Cause.** A share was looked for only on the job that a load case names, and on the first of the matrix.

**Fix.** A job remembers through which jobs of other users its matrix was lent. Following `matrix_of` instead would break at a deleted job.

**Test.** `test_a_chain_of_load_cases_lasts_just_as_long_as_its_share`.

**Cost.** An id or a few in the record of such a job.
