# A supported model was called free to move

Found by the review of 0cc5034.

**How it showed.** A supported model in SI units was refused once three equations were added that sum its support tractions. LAPACK solves it.

**Cause.** Scaling is one sweep by maxima, rows first. The three rows set the scale of the traction columns, whose other entries stay near 1e-14.
Any sparse row can do that: with thirty ties, and units that span forty orders, the scaled `dam` has a condition of 6e39.

**Fix.** Before a job fails on its numbers, it finds scales that do not depend on the units (`numeric/unit_free_scaling.cpp`). If they differ from the ordinary ones
by more than 2⁶, the ladder begins again in them: by the low-rank method if it had not left that, and otherwise in FP64. If they do not, the verdict stands at once.
So it does for a sparse matrix that shows no sign of mixed units ([0791](0791-noise-taken-for-units.md)).

| condition at n = 600, in units over forty orders | one sweep | least squares | 24 of Sinkhorn's sweeps | both |
|---|---|---|---|---|
| `thin-walled`, with sums | 1e20 | 4e6 | 7e4 | 7e4 |
| `dam`, with ties | 6e39 | 1e5 | 6e29 | 3e3 |
| `unsupported-balanced` | 1e21 | 2e20 | 1e19 | 2e18 |

The passes add up integers, so every coordinator finds the same scales, and nothing is stored. In these scales the condition must be under 10¹³,
not 9·10¹⁵, and no row is excused as rounding noise. But they can lift noise that stands in place of zeros ([0792](0792-noise-beside-a-full-matrix.md)), so every answer in them has a warning.

**The rule of 1% as it stood.** Refinement aims at it first. The model with sums meets it at n = 303, 603 and 1,503 (0.2%, 0.5% and 0.1%), and misses it at 3,003 (1.2%):
a sum of tractions is rounded in pascals, and b is then in metres. For some models no FP64 x can meet it. Tie two unknowns by u − 0.7·v = 0. The odd part of 0.7's significand has 52 bits,
so the residual is zero only if v is zero or a power of two, which the componentwise bound rules out unless the true v is next to one. Otherwise it is at least 2⁻¹⁰⁵·|v|, or 2e-32·|v|.
Now give the other unknowns a unit that is 10⁴⁰ times larger. Every loaded row is divided by 10⁴⁰ more, and the tie's is not. So the least residual is millions of times b.

**The rule as restated,** for attempts in unit-free scales only. Each row is divided by its terms, (|A||x| + |b|)ᵢ, which needs no scales and is the same in any units. In that measure the residual is at most 1% of b.
The gate also wants 1% in its own scales. The proof covers only rows whose b is zero, so every equation that has a load must keep the old rule, at any condition. Without that, `kahan` with a random b was solved with a residual
of 400 times b: a right x, of no use to anybody.

**Tests.** `test_a_supported_model_is_solved_with_the_sums_of_its_reactions` failed before, and checks the old rule. `Units.*` scale five models, each with five kinds of constraint, by up to eighty
orders, transposed and not. They take x back to the model's own units and compare it there. Seven floating or singular families stay refused, also beside a supported body.
`tests/cluster/test_units.py` does the same by both methods, against LAPACK and the old rule in the model's own units, and through a restart. The review's case holds.
`test_equations_in_mixed_units_fare_as_if_uploaded_as_they_stand` ends with a job that could fail or pass the old rule. Three such matrices are now solved, and are held to the new one.
The gallery's seventeen singular and softest families were run again at n = 2, 97 and 1,021: 102 jobs, 88 refused, none fell short, and each family is solved at the same sizes as before.

**Cost.** A job that is refused reads A some fifteen times more, and up to seventy if A is a long sparse chain. If its scales differ it is factored once more. A fault during those passes repeats them.
One task and four fields are new in the protocol and the record. At a few other sizes `kahan` and `vandermonde`, which are regular, are now solved.

**What remains.** Between conditions of 10¹³ and 9·10¹⁵ the verdict can depend on the units, as it does on b ([0790](0790-two-limits-that-no-solver-can-lift.md)). So it can at any condition, if an equation whose load is
mere rounding noise breaks the old rule. The least squares stop after 48 steps, which may be too few for a banded matrix of many thousand rows in wild units.
