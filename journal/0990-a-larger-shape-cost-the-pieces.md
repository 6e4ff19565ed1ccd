# Opening an upload with a larger size could cost its pieces

Found by CI, in `test_processes_that_disagree_on_the_size_are_told_so_and_nothing_is_lost`, which is unchanged.

**How it showed.** One process flushed 100 columns, and another opened the job with n + 1. After it had been opened with n again, the commit said that
14 of 34 parts lacked those columns. The refusal had promised that "opening it again keeps what was sent". No job was acknowledged, and no x was wrong.
On a real cluster whose disk was 80% full, 81 such rounds in 75 s lost the pieces of six parts. With the fix, 90 rounds lost none.

**Cause.** A larger shape sends an upload back into the line for room, and the same request then grants it. Every 5 s, each worker drops the pieces of uploads that
hold no room, if its disk is more than half full. When that look fell between the two writes, it dropped them although nobody wanted the room.
Workers that were started together look together, so both holders of a piece did. On emptier disks it cannot happen.

**Fix.** Pieces stay while their upload's request for room has had no answer. A refusal always leaves a reason in the job, and then they go as before.
If the sender dies between the two writes, they go after a minute, so that they hold up nobody for long.
Whole parts had the same trouble on fuller disks: see [0974](0974-a-larger-shape-cost-whole-parts.md).

**Tests.** `Pieces.TheyOutliveOtherShapesOnDisksThatAreMoreThanHalfFull` and `Pieces.AndInTimeIfNobodyStaysToAskForIt` fail without the fix, on all three seeds.
`Pieces.OnSuchDisksTheyGoSoonAfterTheirRoomWasRefused` holds what must not change.

**Cost.** The pieces of such a dead sender take their room for a minute longer.
