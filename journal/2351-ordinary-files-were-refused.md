# Ordinary files were refused

Found by an independent check of the file formats.

**How it showed.** Exit 2 for `savemat` of a 1-D b, of a sparse one that is not float64, or in version 4; for Fortran's `write(u) n, a` and empty records; for `f=2.5/b` in HDF5; for C++'s `(4400.5,1875)`; and for a sparse .npz of zeros. Python refused an open dataset that was both packed and compressed with lzf.

**Cause.** Each reader knew only the commonest form. The brackets were refused on purpose, cell by cell, since an accountant writes -1,250.5 as `(1,250.5)`.

**Fix.** Each is read. The brackets are judged for the whole file: one cell that can be no negative number settles it. Numbers that a MAT-file stores as floats are passed on as floats, so they count as rounded. An array may be part of a record only if the record, the offset and the shape are all stated, since the size then no longer shows a wrong dtype.

**Test.** `test_ordinary_files.py`, with near misses that must be refused.

**Cost.** A MAT-file cannot give several load cases for n = 1.

**What failed.** A check of this fix found two wrong answers that it had caused. matio moved the sparse loads of version 4 to other columns, so those are read only as one column. And labels such as `(7, 1)` became a complex load case, so beside plain numbers each part still needs its point.
