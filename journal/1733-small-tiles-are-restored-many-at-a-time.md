# Small tiles are restored many at a time

**Problem.** After other changes had moved the coordinator, the test of [faults that are over a budget apart](1530-keeping-the-ten-minutes-or-refusing.md) failed. Its job made a step after about 490 virtual seconds, where 450 are allowed.

We first guessed that tiles with little arithmetic were saved last. A trace showed that saving kept up, and that no replayed step was lost. But 35 s of every 150 went into restoring snapshots two at a time.

**Choice.** A worker restores up to 16 at once, within 2¹⁸ elements. Large tiles still go in pairs, so the peak of memory is the same. The test is unchanged, and its job makes the step within 300 s.
