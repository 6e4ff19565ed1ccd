# OpenBLAS reads past a complex vector

Found by the test suite.

**How it showed.** `numeric_test --gtest_filter='RoughFactors.Give*'` crashed in `zgemv` when run alone.

**Cause.** With 4k + 2 rows, OpenBLAS's complex `gemv` reads one entry past x, and so does its upper `trsv`. That faults if a mapping ends there.
The test met it through `zgesdd`. A worker could meet it with the last column of a buffer that fills its pages.

**Fix.** Both get a copy of the column with a spare entry, and the test's SVD gets spare columns.

**Test.** `Blas.ReadsNothingPastTheEndOfAColumn` puts the column before a forbidden page.

**Cost.** One copy of a column for each product with it. The bits are the same.

**What an independent attack found.** No other read past either end of any operand of `gemm` and `trsm`, in four types, at many shapes, with OpenBLAS's kernels for four kinds of processor.
