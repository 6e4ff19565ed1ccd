# The audit took a jump of the clock for a delay

Found by CI, which refused 9d5c3f0.

**How it showed.** Six fault tests failed in one run. The one whose report was kept said that `wait --timeout 20` had taken 43 s, and every worker's log said
"This machine's clock has jumped by +22 s" in the middle of that wait. `test_a_rolling_restart_under_load_loses_no_job` had failed so once before, with 40 s.

**Cause.** The test was wrong. The virtual machine had been suspended, and its clock set forward afterwards. The command keeps its timeout by the monotonic clock, and ended in time.
The audit's recorder took durations from the wall clock. A jump backwards would have hidden a real delay, and put replies before their requests.

**Fix.** The recorder and the log of faults read the wall clock once, and count on with the monotonic clock, as the soak always has. No limit, workload or seed changed.

**Test.** `test_jumps_of_the_machines_clock_change_no_duration`.

**Cost.** None. After a jump, the record's times differ from the logs' by its size.
