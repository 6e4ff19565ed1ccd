# Input that changes while it is read is refused

Found by the review of 0cc5034.

**How it showed.** A file that was saved again during its upload gave exit 0, and the x of neither matrix. For HDF5 a rename was enough.

**Cause.** Nothing compared the file with what it had been, and each of the four HDF5 processes opened it by name.

**Fix.** Every file is read through `SteadyRows`, in the command line and in Python.
- After each read, and before the commit, the file's identity, size and times must be those of its opening, and its name must still mean it.
- Times miss writes through a memory map, and any within one tick of the clock. So the rows are read once before anything is sent, and each
  keeps a checksum. Every later reading, for a part that was lost too, is compared with it before it is sent. So an `upload` that is refused leaves
  no mixture for a `commit` to take. Python does the same for arrays, memory maps and datasets.
- The HDF5 processes are given the client's descriptor.
- Python reads a user's file instead of mapping it: `numpy.save` first cuts the file short, which killed the process with SIGBUS.

A file that is redirected to `upload -`, and Matrix Market text, are read once, and judged by their times alone. A file that is half
written and stands still cannot be told from a whole one.

**Cost.** A is read twice, with `--only-missing` too, and the upload begins only after the first pass. On a crowded machine, and from the
kernel's cache, that pass took the command line 1.3 s of processor time for each GB, on all cores. In Python each of the two passes adds 1.6 s for each GB, in the
caller's thread, or 4 s if the file lies by columns.
Python holds a slab of 256 rows of a file that lies by columns: 0.5 GB at n = 250,000. A `chmod` or a move during the upload is refused too.

**Tests.** `InputFiles.*` in `files_test.cpp`, `test_a_file_that_is_saved_again_gets_no_job` in `test_files.py`, and in `test_python_files.py`
`test_a_file_that_changes_gets_no_job` and `test_rows_that_change_unseen_by_the_files_times_are_never_sent`.

## What an independent attack found

Nothing. The case was run again, and the paths of resending, of several files of b, of the caches between the two passes, and of HDF5's virtual and external datasets were read.
