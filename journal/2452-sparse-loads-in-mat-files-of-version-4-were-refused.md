# Sparse loads in MAT-files of version 4 were refused

Found by an independent check of the files.

**How it showed.** A sparse b of zeros was called damaged, and one with several columns was refused.

**Cause.** matio needs at least one entry, and takes the entries to be sorted by columns, which SciPy's need not be.

**Fix.** matio reads the table of entries as the dense array that it is, and they are put in their places.

**Test.** `test_sparse_loads_may_all_be_zero`, and `test_sparse_loads_of_version_4_never_change_their_load_cases`, which now wants the numbers.

**Cost.** None.
