# Python refused a flushed HDF5 file of the 1.10 format

**Found by** an independent tester.

**How it showed.** With a file of `libver="latest"` open for writing, `farsolve.solve` said that the disk lacked the dataset, although it was flushed. The check against stale caches had brought that in.

**Cause.** Such a file is marked while it is open for writing, so that the check could not open it a second time.

**Fix.** The second look goes through a Python file object, which ignores the mark.

**Test.** `test_what_the_caller_has_not_flushed_is_not_missed[latest]`, which fails without the fix. The tester's case holds.

**Cost.** None.
