# The voters forgot that rows were rounded

**Found by** an independent test of voters that go back.

**How it showed.** A matrix of four digits was judged as exact, and x was 280% off.

**Cause.** Only the upload's record said that its numbers look rounded, or came as float32. The parts outlive that record's return to an earlier state.

**Fix.** An upload that was open across a founding counts as looking rounded. That flag only makes the verdict look at the digits, which are stored. A sender's stated rounding cannot be seen in the numbers, so it gets [a mark](4500-slabs-were-decoded-by-another-cut.md).

A mark for the look of the digits was the other option. Every worker would write it with its first part, to every worker.

**Test.** `SpoiledRuns.KeepTheRoundingOfASenderThatTheVotersForget`.

**Cost.** One small write for a run that states a rounding. Not measured.

**Left.** Digits are still sampled, on arrival and by the verdict, and not counted over every entry.
