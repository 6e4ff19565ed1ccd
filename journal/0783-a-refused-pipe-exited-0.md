# A whole matrix from a pipe was refused, and `upload` exited 0

**Found by** an independent tester.

**How it showed.** `upload -` under an id that another matrix had taken, or that was cancelled meanwhile, said that all parts "were there already". A script that went on to `result` got the other matrix's x.

**Cause.** A sender of blocks that has the whole matrix leaves the verdict to its commit, which compares digests. A pipe has no commit.

**Fix.** A pipe is exit 4 if the job takes no more parts, as a file is.

**Test.** `test_a_whole_matrix_from_a_pipe_is_refused_under_a_taken_id`.

**Cost.** Repeating such an upload after its commit is exit 4 too.
