# The watchdog's socket held up the loop

**How it showed.** On an overloaded machine, `test_nodes_feed_the_watchdog_until_their_loop_stands_still` waited in vain for a restarted worker.

**Cause.** The test does not read its socket meanwhile, and `sd_notify` waits while the socket is full. A busy systemd would have stopped a node likewise.

**Fix.** The node sends the datagram itself, without waiting.

**Test.** `Watchdog.ASocketThatNobodyReadsDoesNotHoldUpTheLoop`.

**Cost.** A sign of life is dropped while the socket is full. Four are sent in each timeout.

**Four other tests** failed once each under overload, and are unchanged. By reading, two race against the job that they watch:

- `test_a_running_job_says_what_it_is_doing_and_its_bar_never_falls` must see each phase, but starts a command for each look, and nothing holds the job meanwhile.
- `test_avx2_and_avx512_workers_replay_each_others_tiles` kills workers after two thirds of the steps, when a twenty-seventh of the arithmetic is left. A late kill needs no recovery.

`test_small_jobs_end_beside_a_long_one_and_leave_it_undisturbed` and `test_each_workers_memory_and_the_links_between_sites_are_shown_as_they_are` are not diagnosed.
