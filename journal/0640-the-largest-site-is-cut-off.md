# The largest site is cut off

Found by the review of 0cc5034.

**Open.** The other half of this bug, a minority's crash during a drain, went with [the fix for draining](0658-draining-lowered-the-protection.md).

**How it shows.** One site has most of the workers, and is cut off. The others have a quorum and solve the job, but its answer waits until the site returns,
and new jobs are refused.

**Cause.** An x that is stored on a minority of the workers would not outlive that minority, so `check_enough_live` holds it back. Both promises cannot be
kept in such a layout, which should be refused.

**Test.** `ASiteWithMostOfTheWorkers.IsCutOffAndAnAcknowledgedJobIsStillSolved`, expected to fail. If the layout is refused, the test must expect that instead.
