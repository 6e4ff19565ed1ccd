# A commit took a rival's shape

Found by an independent tester.

**How it showed.** A C handle had put all of A. Another process opened the id with another n or type, and sent nothing. Every commit then failed, as unavailable or for the length of b.
Python's `Client.commit` failed too. And a caller that had sent only pieces could commit a rival's matrix of another n, if its b had that length.

**Cause.** A commit took n and the type from the job's status, which has those of whoever opened the upload last.

**Fix.** A handle from `farsolve_open` commits with its own, and so does a Python client that has uploaded rows. That opens the upload with this shape again. A caller that knows no shape still asks the job.

**Tests.** `test_a_commit_keeps_its_shape_when_a_rival_has_opened_the_id_with_another` and `test_the_sender_of_a_piece_does_not_commit_a_rivals_matrix_of_another_shape`.

**Cost.** A handle that only commits must be opened with A's type, or attached.

**What an independent attack found.** No wrong x, and one more cost. Like any opening, a commit that is then refused leaves the upload in its own shape. If another sender has finished a matrix of another shape
under the same id, its `farsolve commit` is refused until it has repeated `upload`.
