# A commit disowned its input once another client had sent it

Found by a run of the whole suite, in which `test_a_client_that_sleeps_while_its_input_is_lost…[staying]` failed once.

**How it showed.** The `commit` of senders that stay ended with exit 4, "the id is taken", though the job had been solved with exactly its input.

**Cause.** The commit had heard that parts were lost, and went to commit again. By then a `solve` of the same system had completed the job. A closed job returns no digests from its assembly, so the second commit named no matrix, and its run was not the job's any more. The test failed only if the loss fell into the two seconds of the commit's last request for the status.

**Fix.** A commit remembers the digests that it named, and repeats them to a job that takes no more parts. The service compares them as it does for any repetition. A commit also gives up on its senders only after a look that began past its time limit, so a reply that waited for a suspended process does not end it.

**Test.** `test_a_commit_that_waits_for_lost_rows_recognises_its_input_from_another_client` forces the order, and was seen to fail with exit 4. The older test is unchanged.

**Cost.** One more request for the status, after a loss. Senders get up to one more look.
