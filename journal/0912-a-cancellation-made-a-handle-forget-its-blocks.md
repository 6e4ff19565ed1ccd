# A cancellation made a handle forget its blocks

Found by an independent tester of the clients.

**How it showed.** A C handle opened the id of a solved job, put other numbers that filled no whole part, and called `farsolve_cancel`, `flush`, `commit` and `result`. All returned 0, with the first matrix's x.

**Cause.** Cancelling a job that has ended changes nothing, but the handle stopped taking blocks, and so never compared those that it held.

**Fix.** The handle stays as it is if the job does. The flush, the commit and the result are then refused, as without the cancellation.

**Test.** `test_cancelling_a_solved_job_does_not_make_a_caller_forget_its_blocks`, which fails without the fix. The tester's case holds.

**What a second tester found.** After cancelling a *running* job, the commit still returned 0, though no x followed. It is now refused. `test_a_caller_that_has_cancelled_a_job_cannot_commit_without_its_blocks` fails without that.

**Cost.** None.
