# A file is judged by what it holds, and again when x replaces it

Found by the review of 0cc5034.

**How it showed.** `-o` destroyed datasets that were saved while the job ran, another command's x in the same file, an HDF5 file named
`model.hdf`, and a MAT-file of version 7.

**Cause.** The file was looked at once, at the start, and only if its name ended in .h5, .hdf5 or .mat.

**Fix.** Every `OutputFile` has a check of what it would replace. It is made at the start, and again just before the rename.
- It goes by content; [files.md](../docs/files.md#writing-x) has the rules. Attributes, empty groups and a user block now count as data.
- A free name is taken with `RENAME_NOREPLACE`. A file that changes during the check is checked again. An HDF5 file is locked as its library
  would, from the check to the rename.
- A refusal after the solve names the job, and the command that fetches x.
- Of the same kind: `timeline -o` replaced anything, `user add -o` and `token add -o` looked only at the start, and `solve -o b.npy` replaced b.

**What is left.** A program that takes no lock can write in the microseconds between the last look and the rename. A file of one array,
or of a format that we do not know, is replaced, as `-o` asks.

**Cost.** `-o b.npy` is refused, and so is an x.h5 to which attributes were added, or that is damaged.

**Tests.** `OutputFiles.*` in `files_test.cpp`. In `test_files.py`: `test_what_a_file_holds_decides_whether_it_may_be_replaced`,
`test_data_that_is_saved_during_the_job_is_kept_and_so_is_x` and `test_x_replaces_an_earlier_x_and_never_the_input`.

## What an independent attack found

A list of containers is never complete: `-o model.tar` and `-o model.pickle` destroyed those files with exit 0. Under a name that chooses no format, only an empty file or a .npy array is now replaced.
Test: `test_under_a_name_of_no_known_format_only_an_earlier_x_is_replaced`. Also, gzip is now known by three bytes, since one raw x in 65,536 begins with its first two.
