# An independent check of the low-rank solve

**Questions.** Can the fine copy, the ties or the mended scales lead to a wrong x? Do nineteen in twenty unseen models stay compressed?

## The verdict

**Method.** Three elastic cubes, 504 to 696 unknowns, joined by shared unknowns, interface equations or penalties of 10² to 10¹², and held by springs of 1 to 10⁻¹⁶.
Some were complex, transposed, in float32 or in wild units, with eight kinds of load. The sequential reference solved each with no copy, nine digits and six, half with skeleton rounds.
Each x was compared with an LU in 64 bits of mantissa, refined in 113, and each verdict with the dense one.
`Verdict.Returns*` had found none of what follows: its systems have up to 47 unknowns, and its copy is good to nine digits.

**A wrong x.** Two systems in float32, with penalties and a body that only rounding held, were returned with an estimate of 4% and errors of 30% and 100%.
Five in float64 had a right x, but a condition up to 20,000 times too low, and so lost their warning.

The cause is one. The estimator picks its loads with the factors, and plain refinement converges only if they know every soft motion. The new iterations converge without that.
If ties gave the factors another motion to take for the weakest, the pick was wrong. Estimating again did not help, for three reasons:

- On the stored A, the iteration had no adjoint product, so the pick was again the factors'.
- A copy with six digits hides the same motion, which the exact passes then resolve unseen.
- The softness that the iteration sees is in mixed residuals, so the ties' weights were missing from it.

| tried | result |
|---|---|
| refuse if the probe proves twice the estimate | caught two of seven. It stays as the last line |
| a random load beside the estimate | not built: it cannot show a miss of less than √n |
| **an exact adjoint product; leave the copy once the probe stands still; count the weights** | all seven have the dense condition, or go on to the next rung |

Such a job pays up to 50 more passes. One whose probe gains at every step, and which has no ties, pays nothing.
At first the probe's first correction counted too. That took a sound model with penalties from 6 passes to 32.

**A weakened gate.** With mended scales, the rule of 1% was applied to the mended rows. For steel on elements of under a millimetre, a right x left up to ten times b in t₁ + t₂ = 0, by the promise's measure.
The gate now takes the worse of both scales. A correction from a doubled residual makes the two tractions round alike, for up to ten passes.
If that equation has a load of its own below their last bit, no x can pass, and the job needs `--scales`, as it did before scales were mended.

**Found sound by reading:** the absolute sums in FP32 are a rigorous lower bound, and every x that is returned was multiplied by the stored A.

## Unseen models

**Method.** Seven families of three, meshed in numpy with adaptive Gauss quadrature in C++, before the examples were read. n was 4,464 to 6,534.
Four local workers ran them with `skeleton_from_n=1000`, `sketch_from_n=4000` and `fine_copy=3`, as a large job would run. No componentwise error was over 2e-15, by numpy.

| family | solved by the first attempt | by a later low-rank one | dense |
|---|---|---|---|
| thin walls, graded | box girder | pipe, I-beam | |
| unlike regions | rubber bearing | column on a footing on soil | two inclusions |
| cracks | fracture network, dual equations, slit | | |
| constraints | rigid-body multipliers, penalty, mortar | | |
| finite elements on dense soil | raft, pier, machine foundation | | |
| acoustics | hull, cabin, barrier | | |
| elastodynamics | cavity, trench, block | | |

**20 of 21 stayed compressed, and 17 at the first attempt.** Nothing was changed for the other four.
Which attempt succeeds depends on the job's seed: run again, the bearing and the box girder needed a second too.

- The three later ones ended `too_rough` with rounds: the iteration did not recover the probe. Two were solved without rounds. The I-beam, with a web of 12 mm and a condition of 10⁸, needed a tenth of the tolerance too.
- The inclusions kept 63% of their entries. By SVD on a sample of the tiles, the ordering's clusters keep 60%, and clusters from the coordinates 35%. So the ordering is to blame. We guess that the
  tractions' columns, which fall only as 1/r, crowd out a flat face's true neighbours.
