# Bug 18: the protocol and the data format still said 1

Found by the review of 0cc5034.

**How it showed.** Rolled back to 5eb8ff6, a cluster solved a transposed job untransposed, and published that x. A rolling upgrade from that commit stalled its jobs.

**Cause.** Fields and messages were added that an earlier release may not ignore, and neither number was raised.

**Fix.** Both are now 2, and the oldest protocol too. Three things were missing for a number to be raised at all:

- A data folder's marker was written only where there was none. It is now renamed at the start, which needs no room.
- Nothing raised the stamp on `cluster/lineage`, which is what silences an earlier worker.
- Workers reach etcd without a hello, so one upgraded worker would have written records that the others cannot read. It now writes nothing until the earlier workers' heartbeats have stood still for twice
  `failure_timeout_s`, and says so. Then it raises the stamp.

**Tests.** `SolvedJob.IsServedFromAnEarlierFormatButNothingIsWrittenWhileAnEarlierWorkerRuns`; `test_a_later_version_gets_in_unless_it_has_left_ours_behind`, which now also knocks as version 1; and
`test_nothing_is_lost_from_the_disks_of_an_earlier_release`, on the real disks of clusters that 5eb8ff6 and 0cc5034 ran and were killed on, with results, a deleted id and a job in mid-factorisation.

**Cost.** This upgrade [stops the whole cluster once](../docs/runbook.md#restart-or-upgrade-nodes), and only a copy of the disks leads back.

## A test that this exposed

A worker's first look now takes one more read, which moves all simulated times. In `ShrunkenBurst.ACheckFromBeforeAJobGaveUpItsRoomDoesNotAcknowledgeIt` the coordinator then granted room again, and acknowledged the job
by a fresh check, while the late one was still running. That is right, and the test could not tell who had acknowledged. It now marks the late check, and demands that no acknowledgement bears the mark, and that any other follows a new grant.

## What an independent attack found

Nothing in the fix, which was read. But the changed test passed even with a `same_binding` that ignores the room, since the fresh check always came first.
It now keeps the job without room while the late check runs, and demands again that the job stays provisional. With that mutation it fails.
