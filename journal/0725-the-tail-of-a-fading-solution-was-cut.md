# The tail of a fading solution was cut

Found by an independent attack.

**How it showed.** In an attack on [0616](0616-the-transpose-was-judged-in-the-wrong-scales.md) and [0647](0647-rounding-to-zeros-wiped-true-unknowns.md).
A softly held chain with one load, solved with `--transpose`, failed every attempt, at a condition of 5·10⁴. On a cluster, three of eight such jobs failed, and one of eight at 0cc5034.

**Cause.** The solution fades over fifty orders of magnitude. The first solve leaves noise in its tail, which looks like an equation "xⱼ = 0", so refinement rounds the tail to zero.
But earlier rows feel that tail, and then miss the componentwise bound. Each correction restored it, and was rounded again, since the soft motion makes the correction large.

**Fix.** With FP64 factors, a refinement that would end outside the gate stops rounding, and goes on while the componentwise error halves. The gate is the same, and so is every x that passed it before.
Of 8,000 generated systems with one load each, 37 had failed the whole ladder, and now none does.

**Test.** `TransposedSystem.KeepsTheTailOfASolutionThatFades`.

**Cost.** A pass or a few in an FP64 attempt that would have failed.

**Checked independently,** by reading: the 40 steps still bound it, and the same gate judges the x that it ends with.
