# Python read an overwritten HDF5 file from a cache

**Found by** an independent tester.

**How it showed.** A call raised, the corrected model was copied over the file, and the next call returned the x of the new A with the old b. So it did if the user had the file open in h5py.

**Cause.** The HDF5 library shares one cache among all who have an inode open through the same driver. The package never closed its files, and a kept traceback held them open.

**Fix.** Files are closed when the call ends, and are read through the `stdio` driver, linked ones too, so the user's handles share nothing with ours. A call is refused while another has an earlier version
of the file open. If the program has the file open for writing, either its cache or the disk may be the newer, so the dataset is taken only if they agree.

**Tests.** `test_an_hdf5_file_that_is_overwritten_after_an_error_is_read_anew` and the three after it. The tester's case holds.

**Cost.** A file that the program has open for writing is read twice more, and refused if it is not flushed, or is reached through a link. h5py must be 3.5 or later.
