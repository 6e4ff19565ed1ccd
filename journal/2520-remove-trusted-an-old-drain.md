# Remove trusted an old drain

**Found by** an independent check of the operator's tools.

**How it showed.** Two of four workers were drained. A third went down, so the store used a drained one for a new job. With half down, `remove` then forgot that worker without `--force`, and with it the job's only copy.

**Cause.** The mark of [2160](2160-a-removal-took-effect-unchecked-while-half-were-down.md) was cleared only by an undo or a removal.

**Fix.** A draining worker erases its mark between a write and its confirmation. The mark is set only if its key has not changed since before the check (`drain_mark.hpp`). A worker that has just started learns of its drain from its own disk.
Ignoring the mark was rejected: draining half of a cluster and removing them would take `--force`. So was clearing it at the next check, since nobody need ask between the write and the stop.

**Test.** `LeavingSitesOfOne.*`, for both sides.

**Cost.** A write to a draining worker takes a request to the voters, shared among the writes that wait, and fails without a quorum. `cluster` makes up to two more requests for each draining worker. Not timed.
