# A commit failed unnoted

An independent tester found it.

**How it showed.** A program that was out of files committed another b under a solved id, and was told `FARSOLVE_UNAVAILABLE`. `farsolve_result` then gave it the x of the earlier b.

**Cause.** The handle noted a failed commit only if it had thrown a `Failure`, and a want of files, threads or memory throws something else. `fill` was written in the same way.

**Fix.** Both note whatever is thrown. See also [0965](0965-a-client-ran-out-of-files.md), which makes a want of files a `Failure`.

**Tests.** `test_a_commit_without_memory_fails_and_leaves_no_x_of_another_b` fails without this fix alone. `test_a_commit_without_files_fails_and_leaves_no_x_of_another_b` is the tester's case, which either fix cures.

**Cost.** None.
