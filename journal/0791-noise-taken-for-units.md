# Rounding noise was taken for units, and a floating beam got an x

Found by an independent tester. The fix of [0646](0646-a-supported-model-is-called-free.md) caused it.

**How it showed.** A beam on three vertical rollers was pushed sideways. The rollers' normals had cos 90° = 6e-17 in place of zero. It was rightly refused, tried again in unit-free scales,
and solved: an x of 1e19, a residual of up to 350 times b, a condition of 43, and no warning.

**Cause.** The least squares lift any entry that they can to 1, noise too. A matrix that is singular by its pattern then looks well conditioned. And under a condition of 10⁸ the gate let
every row off the rule of 1% as it stood, though the proof in 0646 covers only rows whose b is zero.

**Fix.**

- Every equation that has a load keeps the old rule, at any condition. That alone does not refuse a beam whose load is only sideways, or only downwards.
- A unit shows in a whole column, and noise in single entries. So the first verdict stands if the matrix is sparse and shows no sign of mixed units: no stored column has more than
  n/2 entries (at least 6, at most 32), and the unknowns' ordinary scales lie within 2²⁰. The units of the equations do not enter into that.
- Every answer in unit-free scales carries a warning, which says that it rests on tiny entries.

**Tests.** These failed before: `Units.AreNotBlamedForRoundingNoiseInPlaceOfZeros` (three beams, four loads, equations over forty orders, transposed and not),
`Units.DoNotExcuseALargeResidualInALoadedEquationOfAWellConditionedMatrix` and `Units.AnAnswerThatNeedsOtherScalesHasAWarning`. The tester's case is refused, and the review's case for 0646 still holds.
The lab's checker and the soak's now hold loaded rows to the old rule too, and the soak allows the restated one only to a job with a `unit_free` attempt.

**Cost.** A sparse, supported model that fails in its ordinary scales, and whose unknowns look alike, is refused as it was before 0646. So is a model with a loaded equation that misses the old rule.
A sound model that needs unit-free scales gets a warning that it does not deserve.

**What remains** is in [0792](0792-noise-beside-a-full-matrix.md).
