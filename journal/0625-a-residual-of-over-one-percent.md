# A residual of over 1%

Found by the review of 0cc5034.

**How it showed.** A complex x was returned whose scaled residual was 1.19% of b.

**Cause.** The gate's 0.5% allowed a factor of two for scales that are powers of two. A complex row is scaled by the larger part of its entries, which hides
√2 more. With that mended, 2 of 20,000 nearly singular systems still passed 1%: the 2-norm had no allowance for rounding.

**Fix.** Complex systems are refused from 0.35%, and both norms have the allowance.

**Test.** `ComplexAnswer.NoScaleHidesAResidualOfOverOnePercent`.

**Cost.** A few more systems with a condition near 10¹⁴ are refused.

**What an independent attack found.** No residual over 1% in the systems of [0616](0616-the-transpose-was-judged-in-the-wrong-scales.md), a quarter of them complex.
