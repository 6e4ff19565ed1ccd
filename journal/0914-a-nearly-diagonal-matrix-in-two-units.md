# A nearly diagonal matrix in two units was called free to move (open if both sides have mixed units)

Found by the independent audit at 36067f4, among the jobs that had failed in a soak. It is a rest of [bug 46](0646-a-supported-model-is-called-free.md).

**How it showed.** K has the entries exp(−3(i − j)²), n = 12 and a condition of 1.2. With most unknowns in a unit of 10⁻²⁰ or 10⁻³⁰ and one or two in a unit of 1, the job failed as free to move. LAPACK solves the first of these with INFO = 0.

**Cause.** The entries fall to 10⁻¹⁵⁸, and the least squares heed the negligible ones as much as the diagonal. Twelve of Sinkhorn's sweeps do not bring the scales back to a balance, and the condition in them is 4e13, over the limit.

**Fix.** If those sweeps do not settle, the scales of one sweep by maxima that begins with the unknowns are tried. They are taken only if they have the balance that Sinkhorn's sweeps aim at: column sums within half a bit, once each row sums to 1.
The same holds for a sparse part beside a body. With a whole bit, floating beams full of noise were newly solved. With half a bit none was, in the comparison of [0792](0792-noise-beside-a-full-matrix.md), and 26 more such regular matrices are solved.

**Test.** `Units.DoNotChangeTheVerdictOnANearlyDiagonalMatrix` was expected to fail. It now checks x too, transposed and not, alone and beside a body. The audit's two jobs are solved on a cluster.

**Cost.** Three more passes over a refused matrix whose sweeps do not settle.

**What is open.** Such a matrix can still be refused if its equations have mixed units too, or if it has over 32 entries in a column and stands beside a body that needs unit-free scales. One sweep then gives no balance,
and a looser test of it lifts noise. `Units.OfBothSidesDoNotChangeTheVerdictOnANearlyDiagonalMatrix` is expected to fail.
