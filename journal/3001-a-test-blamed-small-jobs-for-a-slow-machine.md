# A test blamed small jobs for a slow machine

**Found by** the whole suite, at a load of 250 on 32 cores. [0657](0657-the-watchdogs-socket-held-up-the-loop.md) had seen this test fail, and kept no message.

**How it showed.** In `test_small_jobs_end_beside_a_long_one_and_leave_it_undisturbed`, the long job was in a later epoch. Its log said "Moving tiles at step 13 should cut the time left from 2648.3 to 885.7 s".

**Cause.** Some workers were starved, and the job rightly moved their tiles, which takes a new epoch.
The small jobs had computed for a tenth of a second by then. Nor does a worker's pace count the turns that its threads give to other jobs.

**Tried and undone.** A cluster that moves no tiles passes. But the test would then not notice if small jobs came to make a worker look slow. So it stays as it was, and needs a machine that is not overloaded.

**Not changed.** In the same run, `test_all_keys_are_renewed_while_jobs_run…` waited 600 s for a job. Its logs were not kept. Its voters run without the right to go first.
When we repeated its last part at a load of 300, they kept losing their quorum, and the job went on by 24 steps of 500 in 90 s. With that right it made 339 steps in 100 s once, and twice ended sooner.
