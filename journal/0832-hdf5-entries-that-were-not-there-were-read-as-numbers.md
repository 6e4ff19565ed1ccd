# HDF5 entries that were not there were read as numbers

**Found by** an independent tester.

**How it showed.** Python solved with zeros for the tile of a virtual dataset whose file was missing or locked.

**Cause.** The HDF5 library gives the fill value for a source that it cannot open, and zeros beyond the end of external storage. Only the command line refused both.

**Fix.** Python refuses them too, as paths and as objects. Chunks that were never written stay the fill value in both clients, as the format defines. But without a fill value the library leaves the reader's
memory as it is, so both clients now refuse such a dataset unless all its chunks are there.

**Tests.** `test_an_hdf5_file_cannot_make_the_client_read_another_file` and the one after it. The tester's case holds.

**Cost.** Python no longer reads virtual datasets that are whole.
