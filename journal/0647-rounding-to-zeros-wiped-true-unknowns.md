# Rounding to zeros wiped true unknowns

Found by the review of 0cc5034.

**How it showed.** A regular system with a softly held body and an equation "xⱼ = 0" failed every attempt.

**Cause.** To satisfy such an equation, refinement zeroes what is within the correction's error. That was judged by the largest correction, the soft body's,
which exceeds the whole of a stiff body's unknowns. And FP64 gave up after one step without gain, though such a row shows none until it is exactly zero.

**Fix.** An entry that the correction changes by under a hundredth stays. Once begun, the rounding goes on, so that the next step does not undo it. While
only such rows are left, refinement waits four steps.

**Test.** `RegularSystem.KeepsSettledUnknownsWhileItRoundsAnotherToZero`.

**Cost.** Up to three more passes in an attempt that would have failed or fallen short.

**Not the same.** Seed 701469 of `*ManyRhs` had another cause. There, refinement with low-rank factors stalled at 5e-11 on `penalty-supports`, which has
no equation "xⱼ = 0". See [its entry](0647-a-stall-on-a-penalty-row.md).

**What an independent attack found.** No job failed among 8,000 systems with up to three such equations or penalties. But the rounding also cut true unknowns in another way: see [0725](0725-the-tail-of-a-fading-solution-was-cut.md).
