# Python failed on a dataset whose own path is not UTF-8

Found by an independent check of [2358](2358-python-failed-on-an-hdf5-name-that-is-not-utf-8.md).

**How it showed.** A large h5py dataset, or one with netCDF's attributes, raised TypeError if a name on its path was in Latin-1.

**Cause.** h5py gives such a path as bytes.

**Fix.** It is decoded as a file's name is.

**Test.** `test_an_open_dataset_may_have_a_path_that_is_not_utf_8`.

**Cost.** None.
