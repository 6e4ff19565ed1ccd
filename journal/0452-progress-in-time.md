# The progress bar shows time, and an upload is idle if it stores nothing

## The bar

**The problem.** A new user saw 97% with most of the wait still to come. The bar showed the share of the arithmetic. Two thirds of the steps have 96% of that,
a step takes its round trips however small it is, and refinement has no share at all.

Eight workers in four sites, one run each. What the bar showed when a quarter, a half and three quarters of the solve had passed:

| job | seconds | arithmetic, % | time, % |
|---|---|---|---|
| `dam` 12,000 | 5 to 6 | 1, 67, 100 | 0, 22, 52 |
| `random` 10,000 in FP64 | 5.5 | 6, 69, 99 | 8, 32, 46 |
| `dam` 3,000, d = 16 | 12.5 | 51, 88, 99 | 13, 33, 54 |
| `dam` 4,000 with 1,000 right-hand sides | 10 to 11 | 100, 100, 100 | 23, 51, 78 |
| those again, on cached factors | 9 | 100, 100, 100 | 23, 47, 71 |

Elapsed over elapsed plus the estimate would fall whenever the estimate rises. So each update crosses the share dt / (dt + time left) of what remains. That never
falls, and is the same if the estimate is true. It waits at zero until the job has measured its rate, and stands still while the factorisation does: otherwise a stall
of a few minutes would carry it to 99%.

The estimate took refinement as 3 s, always, and said "3.0 s left" for 9 s. It now counts 4 MB of right-hand sides a second, and 100 MB of each worker's share of A
a second for each batch. Those rates were fitted to the last two rows and to the runs at 64,000, so the rows are no independent test. Once refinement is overdue,
a quarter of its time so far is taken to be left. Short jobs end at about two thirds of the bar, because 3 s is still the least that is expected.
The first version changed `estimated_remaining_s` in the record. But the queue reads any excess there as an overrun of the factorisation, so people now get a figure of their own. With every worker pausing, refinement at n = 200,000 took 111 s where this expects 14, so
such a job will still spend its last seventh above 97%.

`fraction` keeps its meaning, since the queue and the benchmarks use it.

## The doctor

An abandoned upload stays open for an hour, and all that while `doctor` measured no speeds and `estimate` held no rehearsal. The job table knows only the revision of
an upload's last touch, every 30 s, and no time. So they now look twice, 3 s apart, at how much the open uploads have stored. The first version asked twice about the
same uploads, and its test caught it missing one that began in between. A program that assembles for more than 3 s between parts counts as idle, and then shares
the links with the doctor for ten seconds.
