# An x without room held its matrix, and compressing counted as a stall

**Found by** reading every wait in `job/` and `lu/`. All that lie within an epoch end with it, and the stall detector ends an epoch that stands still. Two things were wrong.

**The matrix's turn.** A job whose x waited for disk room kept its turn on the matrix, in its coordinator and in the scheduler. Every later load case waited, however small its x.
Now it leaves its workers before it waits, and the scheduler gives its matrix, its memory and its place to others. Test: `RightHandSides.AnXThatWaitsForRoomHoldsUpNoOther…`.
The cost is that its factors become a cache, so a next coordinator may have to make them again.

**Slow progress.** The stall detector saw nothing of strips, skeleton tasks or an ordering's passes, so a job that compressed for ten minutes was restarted. It counts them now. Test: `LongStage.CompressingIsNoStall…`.
