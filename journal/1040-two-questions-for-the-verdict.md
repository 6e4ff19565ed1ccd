# Two questions for the verdict

**Replaced in part:** [3100](3100-what-every-entry-shows-counts.md) decides how the error of the entries is found, and [3102](3102-an-error-of-a-tenth-in-any-scales.md) when scales can lift a refusal. The two questions stand.

**The problem.** A job could exit 0 with an x that was 100% or 470% from the exact solution, and only warn. A floating body saved as float32 moved 330 km "with five digits".
Unit loads on `dam` were said to have 4 digits and had 13. And the search for unit-free scales (0646, 0792, 0914) had to guess whether a tiny entry is noise or a unit: each fitted threshold traded one false verdict for another.

**The decision.** The search, its attempt and its restated gate are deleted. The user states scales. [docs/verdict.md](../docs/promises.md#the-verdict) has the two questions that remain.

## Which bound answers "is x determined"?

We computed three figures with an explicit inverse, in the user's units, as the worst over 200 columns and over n = 300, 1,500 and 4,000. "All alike" is x = 1, in metres and pascals.

| model, load | Skeel's worst case at ε | random errors of ±ε/2 of each row's terms | errors like true rounding |
|---|---|---|---|
| `dam`, unit load | 6e-14 | 4e-15 | 8e-16 |
| `dam`, patch test | 3e-6 | 1e-6 | 6e-7 |
| `bridge`, all alike | 6e-2 | 6e-4 | 7e-4 |
| `thin-walled`, patch test | 0.14 | 2e-2 | 2e-2 |
| `thin-walled`, all alike | 2.4 | 8e-2 | 2e-2 |

- **The worst case everywhere** refuses patch tests on `thin-walled`, whose traction columns are 2e-14.
- **Only the measured corrections,** as in dgesvxx, would solve anything with a condition under 2⁵³, including columns over 18 orders with b = A·1. That x is exact for the uploaded bits, and rounding decided it.
- **Chosen:** the worst case in the equilibrated norm, and for coarse entries in the user's norm too. For float64 in the user's norm, the standard deviation under independent errors of ε/4. It comes from one row of the inverse, so it is not a random sample.
  It decides only the refusal. A warning from it would be false for every patch test.

The cheap normwise bound comes first, so a job that had no warning takes the passes that it took. At n = 4,000, before and after, low-rank and dense: `dam`, `bridge` and `helmholtz` 5 and 3, and `thin-walled` 6 and 4.
With float32 that needed a higher level for the warning, or every job would have had one.

## What the check against 113 bits found

The first 24,000 seeds showed four defects in the first version. All are fixed.

| defect | symptom | fix |
|---|---|---|
| Sizes were those of x before its correction, and one garbage unknown had made x 10¹³ times too large | error 4e-2, estimate 1e-11 | measure again if a correction was a tenth of x |
| Random signs cancel in two rows that are nearly alike, so the estimator missed the sensitive unknown | error 97, estimate 7e-4, in float32 | random magnitudes, also in the condition estimate |
| A correction that low-rank factors had not finished was taken as measured | 80 times too low | add the bound on what is unsolved, and leave it to better factors |
| First order says nothing if errors of the entries' size can make A singular | floating bodies in float32, with error 1 and estimate 1e-5 to 8e-3 | refuse if they can change the weakest motion by its own size |

Then, on the fresh seeds 1,000,001 to 1,040,000: 39,246 systems, 13,115 complex and 19,615 transposed, each by both methods. Of 57,468 answers the worst was 1.3% off, and none was over 1.55 times its estimate.
(In 60,000 earlier seeds, one was 8 times.) 6,285 had a warning, and 116 of those had twelve digits. LAPACK trusted 13,651 systems. Of their jobs, 8 met the rule of 1%, and **2 were called free to move**: seed 1030799, a matrix of order 2 with a condition of 8e15.
The methods disagreed on 6 systems. The orders are at most 47, so the low-rank factors have tiles of 8.

## A sparse x

With b = 0.3·A[:, j] on `dam` of 8,000, 4 loads of 30 stalled at a guarded error of 1e-12 to 1e-14, and sent the job down the ladder. Our first guess, that only the acceptance was too strict, was wrong: accepting a guarded error of 8ε changed nothing.
Refinement sets aside the rows whose residual is under 3ε of their terms. Of thousands of rows, the noise of some is over that at every step, and correcting it spills into the rows that should vanish.
Once it stalls, it now sets aside up to 8ε. Thirty such loads took 13 to 36 passes in all, and 65 on `thin-walled` of 100, before the looser level also applied to the first stall. They still cost several times an ordinary load.

## The rule of 1%

`thin-walled` with three sums of its reactions, in pascals, failed the rule only by the allowance for rounding: 1.9%. Now the residual is measured in doubled precision first, and rows with no load get no allowance then.
The price: a beam whose rollers lean by 1e-11 is solved, and was refused. Its numbers are milder than the sums', so nothing separates them. It gets the warning of a huge x.

## Low-rank factors and 2⁵³

They called a model free from a condition of 1.4e14. Now they need ‖S‖₁‖e‖₁/‖Se‖₁ ≥ 2⁵³, which `unsupported-balanced` of 10,000 reaches (5e16) in 10 passes, where it took 7. The full size was not tried. A body with noise of 4e-14 reaches 4e15, and now costs a dense solve.

## Where the scales are kept

| option | why not |
|---|---|
| in the job's record | 2 MB to the voters with each checkpoint |
| a bucket of their own | every rule on retention, rescue and missing input would need a third kind |
| **the tail of b's blob** | chosen: they are as safe as b, and in the input's digest, by construction. A solved job with scales keeps its b, to lend them |

A stated error is in the digest too, since it changes the verdict. The type is not: the same numbers are the same job.
