# `local up` returned before the cluster was founded

Found by the test suite.

**How it showed.** With 170 ms between the sites, `doctor` right after `local up` found no quorum, in about one run of four.

**Cause.** `up` waited for the voters to answer and for all workers to be listed. Since [0608](0608-empty-workers-founded-a-second-cluster.md) the founding comes after that, by a few round trips.

**Fix.** It also waits while a worker says that the voters are new. **Cost:** up to two seconds of the start.

**Test.** `test_a_cluster_with_long_links_takes_work_as_soon_as_it_is_up`. Without the fix it fails only in some runs, since the moment is short.
