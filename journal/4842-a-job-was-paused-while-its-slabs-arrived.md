# A job was paused while its lost slabs arrived

**Found by** the review of the design, and its case: two workers of eight are wiped under a coded job whose sender has 3 Mbit/s.

**How it showed.** The job was paused for `missing_input`, and told its user to submit again, while the first command was sending the slabs. At n = 250,000 any line under about 90 Mbit/s would do that.

**Cause.** Both waits for lost parts gave up 15 s after the last whole strip.

**Fix.** They give up 15 s after the last sign of a part. Each worker already remembered its senders' requests, for `status`. It now also says when a part was last coming in, and the coordinator asks all workers once its patience is about to end. A sender that only waits at its commit does not count. Counting slabs in place of strips would only have moved the limit to a slower line.

**The first mend counted parts of b too.** A commit that waits for lost rows sends b again every 4 s, so the job waited as long as that commit did, and the commit then gave up. `test_a_commit_that_waits_for_lost_rows_recognises_its_input_from_another_client` showed it. Only parts of A count now.

**Beside it,** the coordinator built a list of all missing slabs for every worker, every 2 s: 2,600 slabs for 30 strips, times 1,000 workers. Now one list with a slab of each strip serves all workers, and only those that have had a slab are asked for the rest. That is 30 entries in place of 2,600, by count. We have not timed it.

**Test.** `test_a_job_is_not_paused_while_its_lost_slabs_arrive_over_a_slow_line`.
