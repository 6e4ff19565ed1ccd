# The transpose was judged in the wrong scales

Found by the review of 0cc5034.

**How it showed.** `--transpose` returned an x that was 73% wrong, and reported an error of 2e-14, for equations in mixed units. It also called
a tridiagonal matrix singular once one equation was multiplied by 1e20.

**Cause.** The gate was given A's scales, exchanged ([0450](0450-transposed-systems.md)). But equilibration is not symmetric: rows go first. In
the exchanged scales, whole equations looked like rounding noise, loads underflowed, and the condition was another matrix's.

**Fix.** Two passes find exactly the `Scaling` that Aᵀ would have had if uploaded: one sums up the columns along the tree, and one measures the rows.
The workers multiply in those scales, and only the solves go through the factors' own. So the gate sees the same numbers either way, whoever made the factors.

- Factors in other scales must reproduce the matrix in these to their precision, or they inflate the condition. Otherwise the attempt fails, and not finally.
- A transposed job's FP64 attempts factor A in the transpose's scales (`scaled_for_transpose`). So does the low-rank ladder after its first
  failure, if the dense method is no way out. FP32 stays in A's scales, so that its factors serve both kinds of job.
- Earlier releases' certificates are not believed: `log2_inverse_norm` has a new field number. Their unfinished FP64 attempts do not get the last word.

**Tests.** `TransposedSystem.IsJudgedLikeTheSameMatrixStoredAsItStandsInAnyUnits` (576 systems, in extended precision),
`test_equations_in_mixed_units_fare_as_if_uploaded_as_they_stand` (both methods, and reused factors), and `Ladder.GivesATransposedJobTheLastWordInItsOwnScales`.

**Cost.** The two passes replace the two that measured norms, but run one after the other. Each product carries 4n bytes of scales. A transposed job that
starts in FP64 reads the input up to twice more. A job that is not transposed cannot reuse factors in the transpose's scales. Two tasks and two fields are new in the protocol.

**What an independent attack found.** No wrong x and no untrue backward error in over 50,000 systems in mixed units, regular, soft and singular, through dense and low-rank factors in either scales. Low-rank
factors underestimated the condition over thirtyfold about once in 10,000, with a sound forward error. Some solvable systems failed: see [0725](0725-the-tail-of-a-fading-solution-was-cut.md).
