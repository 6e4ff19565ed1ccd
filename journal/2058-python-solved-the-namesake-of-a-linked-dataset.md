# Python solved the namesake of a linked dataset

Found by an independent check of the clients.

**How it showed.** A dataset that was reached by a soft link and then an external one gave the x of another matrix.

**Cause.** h5py gives the target's file, and the link's name. We joined the two.

**Fix.** A path is handed to the library only if h5py finds that very dataset under it in that file. Otherwise the file's own links are searched for it.

**Test.** `test_a_dataset_behind_links_is_the_one_that_h5py_shows`.

**Cost.** One lookup.
