# Refinement stopped too early once it had found its zeros

Found by `RegularSystem.KeepsSettledUnknownsWhileItRoundsAnotherToZero`, which failed on a processor for which OpenBLAS takes its Haswell kernels. That test is unchanged.

**How it showed.** With a softly held body and an equation "xⱼ = 0", FP64 refinement ended at a componentwise error of up to 2·10⁻¹², where 10⁻¹⁵ was in reach.
Of 1,800 such systems on three kinds of kernels, 107 ended above 100·ε, and three more were not solved, though they are regular. No x outside the gate was accepted. It was not run on a cluster.

**Cause.** [0647](0647-rounding-to-zeros-wiped-true-unknowns.md) made refinement wait four steps only while its best iterate lacked the zeros. After that, one step without gain ended it.
But the next step may undo a zero that had come out exact by chance, or bring the large rows' noise into the small ones.

**Fix.** It waits as long if any iterate has lacked the zeros. Of 18,000 such systems, all are now solved within 100·ε. The gate is the same.

**Test.** `RegularSystem.WithAZeroIsRefinedBeyondAStepWithoutGain` fails without the fix, with the Haswell and the SkylakeX kernels.

**Cost.** Up to three more passes in an FP64 attempt on such a system.
