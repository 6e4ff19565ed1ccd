# Removed workers founded without the members

**Replaced in part:** [3200](3200-a-majority-proves-nothing-without-the-voters.md) deletes its wait for draining witnesses, and the automatic import.

**Found by** an independent check of the operator's tools ([2102](2102-old-disks-joined-with-void-records.md)).

**How it showed.** Most workers were removed, and later every voter lost its disk. The removed ones started first and served. Jobs from after the removal were unknown, even once the members were back, until `recover --import`.

**Cause.** A worker is removed while it is down, so its disk does not know.

**Fix.** Two parts.
- Its disk does know of its drain. Without the voters' keys, a founding waits for the absent if they are enough to have gone on without the draining witnesses. That covers the runbook's way to retire workers.
- Members that find themselves left out by removed founders order their own import, once they and the live ones are a majority of their roster. Waiting for that answers the objection in [1801](1801-removed-workers-took-a-record-along.md).

**Left, with no fix possible.** Five workers of eight crash. In one history they are removed with `--force`, the three go on, and then those stop and the voters lose their disks. In another the three and the voters are destroyed at the moment of the crash.
The five then start with the same disks and files, and hear the same. In the second history they must serve with no operator, so they do in the first. The same holds for workers that an undone upgrade had added. Those still need the import, since their rivals' disks look like those of a history that was left on purpose.
A `founding_workers` in the voters' files was considered as a witness. But it need not have been lowered, and under Slurm it is always low.

**Tests.** `ReturningWorkers.ThatWereDrainedAndRemoved*`, `OfWhichOneIsDraining*`, `ThatRemovedOnesHaveLeftOut*`, and the expected failure `IsExpectedToFailToWait*`.

**Cost.** If all voters' disks are lost during a drain, and half of the other workers are down, the recovery needs an operator.
