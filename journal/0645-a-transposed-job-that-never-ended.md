# A transposed job that never ended

Found by the review of 0cc5034.

**How it showed.** A 2 × 2 job with `--transpose`, whose rows held both 1.7e308 and 5e-324, was retried for ever.

**Cause.** The transpose's norms were measured by products in FP64. One underflowed, and was taken for a malformed message.

**Fix.** The norms now come with the transpose's own scales, in extended range ([0616](0616-the-transpose-was-judged-in-the-wrong-scales.md)).

**Tests.** `TransposedSystem.MayHoldTheLargestAndTheSmallestNumber`, and the case `extreme` in `test_transpose.py`.

**Cost.** None.

**What an independent attack found.** Nothing, with equations and unknowns each scaled by up to 10^±140.
