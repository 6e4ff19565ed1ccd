# A handle without a commit got another system's x

**Found by** an independent tester, after [0758](0758-a-handle-got-a-rivals-x.md).

**How it showed.** Under a solved id, `farsolve_result` gave the old x to a handle that was opened on another matrix, whose only block was refused, or whose commit of another b had met an outage.
And a commit succeeded after a new block had been refused as too late.

**Cause.** The handle listed the failures that forbid x, and compared only its blocks.

**Fix.** Any failed commit forbids x until one succeeds (an invalid one after a success too, since [0860](0860-a-committed-handle-kept-its-first-x.md)). A handle that has not committed gets x only if its latest block was taken,
and the job has its blocks, its `matrix_of`, and its `transpose` if it has set one. A commit after a late block is a conflict. pdgesv and MATLAB ask for x only after their own commit.

**Tests.** `test_nor_if_it_means_another_matrix_or_transpose_and_has_not_committed` and the two after it. The tester's case holds.

**Cost.** After a commit in doubt, the commit must be repeated even if it did arrive.
