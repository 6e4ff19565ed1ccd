# `init` refused the survivors of a cluster

**Found by** an independent tester.

**How it showed.** Of sites with 3, 2, 2 and 2 workers, the last two were lost for good. `init` in a new folder, as deploy.md says, refused 3 and 2.

**Cause.** It judged them as a new layout.

**Fix.** A folder that has the old authority and `client.toml`, but no nodes, is planned as it is. A new cluster with most workers at one site is still refused, also with two sites, and so is a host that makes it so.

**Test.** `test_the_survivors_of_a_cluster_are_planned_although_they_are_uneven`. The tester's case holds for the survivors. Its other wish, one more host for 2 and 2, stays refused: add one at each site.

**Cost.** Uneven survivors at three sites or more take no new job until they are evened out.
