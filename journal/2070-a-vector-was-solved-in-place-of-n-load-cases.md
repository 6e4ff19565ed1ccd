# A vector was solved in place of n load cases

Found by a new independent check of the clients.

**How it showed.** A file had n × n loads and a vector of heights. The heights were taken for b.

**Cause.** One square dataset was always held to be A, even if A came from elsewhere.

**Fix.** If A is given apart from b's file, a square is a candidate too, so the file needs a dataset's name. That alone refused `solve K2.npy model.h5`, which is ordinary, so a square that is named like a matrix is still taken for one.

**Test.** `test_a_square_beside_a_vector_is_taken_for_a_only_if_it_is`.

**Cost.** None.

**What is left.** With `--matrix-of`, the only square is still held to be A, as the manual says: the file is usually the one that the matrix came from.
