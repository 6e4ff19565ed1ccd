# Tests that could fail by chance

**Problem.** CI refused four of eight changes, two of them for one test that fails by chance. A reading of all cluster tests ranked the twenty likeliest. No rate was measured for any.

| the race | tests | what we did |
|---|---|---|
| A stage's time went to another | `test_a_report_says_where_the_time_went` | [Mended the product](4750-short-stages-lost-their-time.md) |
| A second copy landed between the listing and the wipe, so nothing was lost | eight in `test_deferred_parity.py`, one in `test_coded_uploads.py` | They wait for both copies, and then wipe both. That is stricter: the input is always lost |
| The second attempt had to be caught while it ran | the suspicion, in `test_low_rank.py` and `test_dashboard.py` | `hold_next_attempt` holds it |
| A hang of 1 s counted on all eight workers of a shared disk | `test_a_worker_that_answers_while_it_hangs…` | Only the victim has that setting |
| The upload could end before the pause | `test_a_pinned_client_that_is_under_way…` | The client is frozen during each look |
| The cut was fetched from a matrix that is kept for 1 s | `test_a_matrix_that_is_gone_with_its_order…` | It is taken on its way |
| One reading of a figure that still moves | the time left, a round trip, the disks' use, the metrics | After a tenth of the upload; the least of five; two equal readings; a wait |
| A stall of a few seconds counts as a failure | ten, in `needs.py` | More cores. That makes a stall rarer, and does not rule it out |

No size or seed was changed, and nothing is retried. A second reader found two things that these tests no longer show. Seven healthy workers are not tried at a hang limit of 1 s, which was the race itself.
And no wipe meets a part with one copy, which happened only by chance; `tests/unit/node/saving/one_copy_test.cpp` does that on the simulated clock.

**Left as they were.** `test_the_ladder_is_climbed_once…` catches two rungs by polling, and the doctor's test believes one short measurement of a link. `test_queue.py` had its cores already.

**A lead.** `LargeCluster.WhoseFirstPacketsAreSlow…` still passes, but now takes 427 s of one core in place of 140. With 160 workers in place of 400 it takes 23 s against 21.
In the slow run all workers wait for snapshots within the first five steps, which they did not before. The dense code is unchanged. We suppose that a first poll came early and measured a tiny rate, which sets the limit on unsaved work. We have not shown that.
