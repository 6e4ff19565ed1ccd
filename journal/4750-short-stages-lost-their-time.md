# Short stages lost their time

**Found by** `test_a_report_says_where_the_time_went`, which failed now and then.

**How it showed.** A low-rank job reported 0 s for compressing, and time "in skeleton rounds" though it had none. The same figures feed `lost_work_s`.

**Cause.** `Run::count_early_work` gives all the time since its last call to the stage that is current. It ran only every 0.4 s, so a stage that began and ended between two calls got nothing.

**Fix.** The ordering, the compression and the rounds each call it as they end.

**Test.** `Progress.ShortStagesKeepTheirOwnTime`, on the simulated clock. The test that found it is unchanged.

**Cost.** Three calls an epoch.
