# One issued run for two matrices

Found by an independent reading of the tests.

**How it showed.** A user saves what `begin` printed, and gives it to the senders of a changed matrix. If one of them fails or never starts, and each of the others sends rows that the first start had not, the commit takes a mixture.

**Cause.** The run is the user's statement that its rows are of one matrix, as an upload's id is in S3.

**Fix.** None is possible. Let T be the top half that the first start sent, and U the bottom half of the second. For one user the matrix is [T; U], and the upload was only interrupted. For another it has become [T′; U], and T′ never left their machine.
Both make the same requests with the same bytes. Refusing them would refuse every upload from two senders.

Withdrawing T when its repeated sender fails was weighed again. It misses the sender that never starts, as [1645](1645-senders-leave-notes.md) did, and it destroys confirmed rows whose file may be gone.

**Test.** `test_an_upload_goes_on_in_its_run_after_a_repeated_sender_has_failed` is the first user. `test_a_run_that_is_given_to_the_senders_of_two_matrices_is_refused` is the second, and is expected to fail.

**Cost.** None.
