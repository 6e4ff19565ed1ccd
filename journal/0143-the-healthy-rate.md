# The healthy rate of a job that waits for round trips

**The problem.** The first run of the whole suite failed the test that restores tiles from a snapshot: none had been
saved. Taking the best average so far as the healthy rate (0111) had ended a spiral of snapshots. But with n = 1,500 and
d = 3 every step takes the same time and does less arithmetic than the last, so the best average is the first, up to three
times the true one. Three workers wiped at 70% of the steps were reported to cost 5.4 s of a budget of 10 s.

**The choice.** The rate is still the best average, but no more than the arithmetic done over the time that the steps'
synchronizations alone explain. Jobs bound by arithmetic never meet that cap. A stall cannot lower it without end, since it
counts steps and not seconds. A floor of a third of the best average would have let stalls triple every job's snapshots.
The test is unchanged.
