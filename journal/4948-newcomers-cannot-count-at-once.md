# Newcomers cannot count at once

**The problem.** Three workers join eight. Seconds later the power is cut, and four of the eight stay away. Seven of eleven are a majority, and yet the cluster waits. `hang_power_cut_after_adding_workers` shows it.

**The idea** was to count the newcomers as soon as a roster that has them is saved. It was ruled out by reading, and not built.

A job is acknowledged once half of the workers have it, so it may lie on just those four. A newcomer's disk is empty until repair has reached it. Seven that found a generation would not know that job, and would give its id a second result.
So the wait is right for as long as the newcomers show as `joining`. That ends when every record and input outlives the larger minority, which is the first moment at which it can.

**What would shorten it** is the least time of joining, 10 s, in which a commit that knew nothing of the newcomers ends. On a cluster with real data, repair takes far longer than that.

It stays a known issue.
