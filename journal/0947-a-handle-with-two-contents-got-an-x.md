# A handle that had put two contents in the same rows got an x

Found by an independent tester, on a real cluster without faults.

**How it showed.** A C handle was opened on a solved job. It put the job's A, then other numbers over its last 64 rows, and called `farsolve_result` without a commit.
In 23 of 300 runs it got `FARSOLVE_OK` and the job's x, which is not that of the numbers put last. With the other numbers first, it got that x in every run. A commit was refused.

**Cause.** A handle keeps one digest for each whole part: that of the send which ends last. Both were declared and one was refused, but `farsolve_result` went on to confirm only the digest that was kept.

**Fix.** `farsolve_result` is a conflict on a handle that has not committed and has sent a part with two contents. No job can have both.

**Test.** `test_a_handle_that_has_put_two_contents_in_the_same_rows_gets_no_x` gets the x without the fix, when the job's numbers come last.

**Cost.** None. `farsolve_attach` still gets the job's x.
