# Python failed on an HDF5 name that is not UTF-8

Found by an independent check of the clients.

**How it showed.** Any open dataset of such a file raised `UnicodeDecodeError`.

**Cause.** The look for Octave's mark had h5py decode each name.

**Fix.** It uses the names as bytes.

**Test.** `test_an_open_file_may_have_names_in_another_encoding`.

**Cost.** None.
