# The watchdog's socket held up the loop

Found by the review of 0cc5034.

**How it showed.** On an overloaded machine, `test_nodes_feed_the_watchdog_until_their_loop_stands_still` waited in vain for a restarted worker.

**Cause.** The test does not read its socket meanwhile, and `sd_notify` waits while the socket is full. A busy systemd would have stopped a node likewise.

**Fix.** The node sends the datagram itself, without waiting.

**Test.** `Watchdog.ASocketThatNobodyReadsDoesNotHoldUpTheLoop`.

**Cost.** A sign of life is dropped while the socket is full. Four are sent in each timeout.

**Four other tests** failed once each under overload, and are unchanged. By reading, two race against the job that they watch:

- `test_a_running_job_says_what_it_is_doing_and_its_bar_never_falls` must see each phase, but starts a command for each look, and nothing holds the job meanwhile.
- `test_avx2_and_avx512_workers_replay_each_others_tiles` kills workers after two thirds of the steps, when a twenty-seventh of the arithmetic is left. A late kill needs no recovery.

`test_small_jobs_end_beside_a_long_one_and_leave_it_undisturbed` is not diagnosed.

**The dashboard's test** (`test_each_workers_memory_and_the_links_between_sites_are_shown_as_they_are`) failed again at a load of 230, and showed the system's fault: one probe that took over 2 s made a sound link `silent`.
A link is now probed a second time first, so a cut one shows 2 s later. `ResourceMeter.CallsNoLinkSilentForOneLateAnswer` shows it.

**The suite's own load.** The fixes of this review make a cluster take about a quarter more processor time, mostly at the voters. In a run beside other work, at that load, four more tests timed out or saw too few jobs:
both `..._restores_lost_tiles_from_a_snapshot`, `test_a_job_is_followed_through_a_slow_worker_a_killed_one_and_a_cut_site` and `test_every_promise_holds_under_load_and_random_faults`, which found no broken promise.
So did `KeyValueContract.CarriesLargeReplies...`, at the lowest priority. They are unchanged. The suite now runs 11 cluster tests at once on 32 cores, where it ran 13.

An independent reading of the datagram's code found nothing.

`test_a_rolling_restart_under_load_loses_no_job` failed once because [the machine's clock jumped](0774-the-audit-took-a-clock-jump-for-a-delay.md).

**On a host that withheld half of the processor time,** the cluster tests took 41 minutes, and these failed once each for lack of time. They are unchanged, and each passed when it was run again to diagnose it:
the dashboard's (a link was `silent`), `test_a_long_job_restores_lost_tiles_from_a_snapshot` and `test_lost_parts_are_read_and_sent_again…`. In a run that was broken off, three that use `Trial.busy` found that their job had ended before its fault.
Two others were wrong:

- `test_one_user_s_long_polls_on_every_seat…` opened 2,098 connections one by one, which took about as long as its first poll lasts. It now opens eight at a time. An independent check found it as strict.
- The runbook removed a worker at once after stopping it. If its farewell to the voters is lost, it is listed as live for some seconds, so the runbook now waits for that.
