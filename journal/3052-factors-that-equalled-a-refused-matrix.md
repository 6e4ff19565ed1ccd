# Factors that equalled a refused matrix were refused

**Found by** an independent check of [2850](2850-the-real-librarys-x-gets-the-verdict.md), which caused it. Without room, `dgesv` failed on a NaN in B. `dgetrf` of the same triangular A succeeded, and then `dgetrs` gave INFO −4.

**Cause.** An array that a failure has left is known by its checksum, and a triangular matrix is its own factor.

**Fix.** `?getrs` and `p?getrs` first ask whether the array and its pivots are factors that the verdict has passed.

**Test.** `test_factors_that_equal_a_refused_matrix_are_taken`, for LAPACK.
