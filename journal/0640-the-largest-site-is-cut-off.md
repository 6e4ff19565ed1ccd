# The largest site is cut off

Found by the review of 0cc5034. The other half of this bug, a minority's crash during a drain, went with [the fix for draining](0658-draining-lowered-the-protection.md).

**How it showed.** One site had most of the workers, and was cut off. The others had a quorum and solved the job, but its answer waited until the site returned,
and new jobs were refused.

**Cause.** An x that is stored on a minority of the workers would not outlive that minority, so `check_enough_live` holds it back. Both promises cannot be
kept in such a layout.

**Fix.** The layout is [refused wherever it can be made](../docs/design.md#the-store), by one rule in `core/site_sizes`. A newcomer's entry is conditional on the list of workers that it judged,
so that two cannot take a site's last place. Founders come in any order, so their layout is judged when a job is opened. That also catches two removals that pass each other.

**Tests.** `ALargeSite.*` cuts off the largest site that is allowed, and starts three newcomers for two places. `ASite.IsAllowedExactlyIf…` holds the rule to the store's own.
`test_no_command_gives_a_site_most_of_the_workers` and `test_a_site_with_most_of_the_workers_is_refused_at_first_and_later` try the commands. `store_large_site_cut_off` holds.
Without the rule, the test of the newcomers, both `ASite` tests and both tests of the commands fail. That of the newcomers also fails without the condition on their entry.
The test that cuts off an allowed site passes either way, as it should. The tests of `init` and of endless drains used such layouts, and have even ones now. The simulation keeps its uneven ones, since an earlier release may have made them.

**Cost.** A cluster that is uneven already takes no new job after the upgrade until it is evened out. Newcomers to a cluster with jobs are listed one after another.
A dead worker cannot be removed while that would leave another site too large.

**Limit.** Where only two sites have workers, nothing can be stored while either is cut off, whatever their sizes. A single site can still be planned, and takes no job.
