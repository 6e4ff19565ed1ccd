# A cache stayed lost after an import

**Found by** an independent check of `recover`, as a lead.

**How it showed.** A cached matrix that only given-up workers had was still not stored after their import.

**Cause.** Its record said `LOST`, and no look goes back to such a record.

**Fix.** An import makes those records whole but unreadable. The coordinator's next look settles each.

**Tests.** `ReturningWorkers.BringBackACache*`.

**Cost.** An import reads the matrices' records once more.
