# A handle that had put its blocks got a rival's x

**Found by** a tester of the clients.

**How it showed.** Two processes put their rows, and a `submit` of another matrix took the id. The commit of one was refused, but `farsolve_result` gave the other the rival's x.

**Cause.** Only a commit compared the job with what the handle had sent.

**Fix.** `farsolve_result` asks [as a sender that stays does](0755-a-sender-was-not-told-of-other-numbers.md), unless the handle has itself committed.

**Test.** `test_a_handle_gets_x_only_if_the_job_has_the_blocks_that_it_has_put`.

**Cost.** A request for each 8,192 parts or pieces of the handle, for which a worker reads the manifest and up to two parts.

## What a second tester found

`farsolve_cancel` switched the check off, and a handle whose own commit had been refused, for another b, still got x. The handle now remembers whether its commit succeeded or met other data:
`test_nor_after_it_has_cancelled_or_its_own_commit_was_refused`.

A third tester got the earlier x after a commit that was refused for a NaN in b, and undid a broken-off share with an empty block. Both are mended, and in the same tests.
