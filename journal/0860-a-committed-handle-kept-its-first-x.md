# A handle that had committed kept its first x

**Found by** an independent tester.

**How it showed.** After a commit that succeeded, `farsolve_result` gave that x although the handle had since set another `transpose`, had another block refused, or had an invalid b refused.

**Cause.** [0833](0833-a-handle-without-a-commit-got-another-systems-x.md) checked only handles without a commit.

**Fix.** The latest block and the transpose count for every handle, and so does every failed commit.

**Test.** `test_nor_if_it_has_asked_for_another_system_since_its_commit`. The tester's case holds.

**Cost.** After an invalid commit, the good one must be repeated. After a late block, x takes `farsolve_attach`.
