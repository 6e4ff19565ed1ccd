# A test of small jobs was a toss of a coin

Found by the whole suite.

**How it showed.** `SmallJobs.OneTakesUnderASecond` failed with 1.011 s for one job of eight, after changes that add nothing to a small job's path.

**Cause.** The test was wrong. It had one seed, and any new timer or disk write deals that seed's delays anew. At 6eb1987f it holds for 40 seeds of 80 ([2704](2704-what-is-left-of-the-weakened-tests.md)).

| 768 jobs, in seeds 1 to 96 | mean | slowest | a second or more |
|---|---|---|---|
| 6eb1987f | 0.915 s | 1.143 s | 112 |
| now | 0.917 s | 1.144 s | 121 |

**Fix.** It takes those 96 seeds. The mean must be under 0.94 s, each worker's under 0.97 s, and each job under 1.25 s. One more round trip, of about 0.03 s, fails the first.

We first tried to change the system: the dispatcher gave up a poll that was under way when a job arrived. That only dealt the delays anew, with 1.032 s for another job, and was undone.

**Test.** `SmallJob.UsuallyTakesUnderASecond`. An independent reading found it stricter on a general slowdown and laxer on a single job. So fewer than 160 may now take a second.

**Cost.** The test takes 96 times as long.
