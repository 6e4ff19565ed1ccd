# What cannot be read stands in the way of a guess

Found by the review of 0cc5034.

**How it showed.** Given a file with a sparse K and a dense M, Python solved with M.

**Cause.** It looked only at datasets, and a sparse matrix is a group.

**Fix.** It counts as the command line does: sparse matrices, and links that lead nowhere or to another file, are candidates. The command line
had the same fault for Octave's and Julia's sparse matrices, and for a square dataset of a type that it does not read. Both now count these.

**Cost.** Such files need the dataset's name.

**Test.** `test_neither_client_passes_over_a_matrix_that_it_cannot_read` in `test_files.py`.
