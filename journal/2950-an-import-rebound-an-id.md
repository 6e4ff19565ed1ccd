# An import bound an id to other numbers

**Found by** an independent reading of [2503](2503-a-committed-id-went-to-other-data.md), and then reproduced in the simulated world.

**How it showed.** Two histories had each committed other numbers under one id, and lost them before the acknowledgement. After the import, the id took the imported numbers, and no longer the cluster's.

**Cause.** The copy of a key with the highest revision replaced the voters' value. Revisions do not order two histories. A list of missed deletes could give way likewise, at the next loss of the voters.

**Fix.** The voters' binding stays, and else that on the cluster's own workers. An import only fills a gap, and unites the lists. Where the outcome is not the latest copy, it writes a later one.

**Left.** On full disks that copy is left out, as in 2503. An acknowledged job from an imported disk still takes an id that the cluster has only bound.

**Test.** `Imports.LeaveAnIdBound*`. The lists have none of their own.

**Cost.** One small block for each key on which the histories differ.
