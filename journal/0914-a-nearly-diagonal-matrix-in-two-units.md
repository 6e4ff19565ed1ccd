# A nearly diagonal matrix in two units is called free to move (open)

Found by the independent audit at 36067f4, among the jobs that had failed in a soak. It is a rest of [bug 46](0646-a-supported-model-is-called-free.md).

**How it shows.** K has the entries exp(−3(i − j)²), n = 12 and a condition of 1.2. With most unknowns in a unit of 10⁻²⁰ or 10⁻³⁰ and one or two in a unit of 1, the job fails as free to move. LAPACK solves the first of these with INFO = 0.

**Cause, not traced.** The unit-free attempt reports a condition of 4e13 for both, over its limit. The entries fall to 10⁻¹⁵⁸, and the negligible ones probably rule the scales. Scaling the columns by their largest entries would give K.

**Not tried.** A fix must not lift noise ([0792](0792-noise-beside-a-full-matrix.md)).

**Test.** `Units.DoNotChangeTheVerdictOnANearlyDiagonalMatrix` is expected to fail.
