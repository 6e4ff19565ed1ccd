# A job was acknowledged at one site

Found by the review of 0cc5034.

**How it showed.** With the workers of three sites draining, or in a cluster of one site, `submit` returned with both copies in one site. Its loss took the job.

**Cause.** The store asked for two sites only if the workers that stay had two. A worker that had not heard of the others yet judged by itself alone, and in a cluster of two
nothing made it look again.

**Fix.** A put, and the check before an acknowledgement, always ask for whole copies at two sites. Otherwise the error is `unavailable`: "only site X has live workers that take
data, and it must be at two sites; start a worker at another site". If the other sites are only draining, one of their workers is [kept on](0658-draining-lowered-the-protection.md).
Repair alone still settles for one site where there is no other, so what an earlier release stored there stays protected.

**Tests.** `Put.IsRefusedInAClusterOfOneSiteAndSaysWhy`, `Put.ForTheWholeClusterReachesASecondSiteThatThisWorkerHasNotHeardOf`, `Minority.OneSiteAcknowledgesNothingAndSaysWhy`,
`Minority.AJobAcknowledgedWhileThreeSitesDrainOutlivesTheFourth`, `test_one_site_refuses_a_job_and_says_why`. Tests that ran jobs on one worker or one site now have two sites.

**Why the simulation missed it.** Its checks had the same exception, and a drain was charged to the budget for lasting faults, which leaves two sites. The exception is gone,
and `*DrainsOrGrows` drains without a budget. A seed that drew one site now has its last worker, or a second one, at another.

**Cost.** A cluster of one site or one worker takes no jobs. If an earlier release left jobs there, results that are on record can be read. An unfinished job's answer waits, and says why, until a
second site has a worker, and so does the record of a cancellation or deletion.

**What an independent attack found.** Nothing, in a reading of every path to an acknowledgement, and in 2,000 plans with random sites, drains and losses. The test of repair from whatever earlier
clusters left had lost its clusters of one site, and has them again.
