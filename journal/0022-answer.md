# Refinement, the probe and the verdict

**Problem.** A solve costs a chain of wide-area hops and a product a pass over the input, so both must be few.
And a threshold on the condition estimate cannot decide whether FP32 factors will do: an ordinary random matrix
has κ₁ = 4e6 at n = 8,000, while FP32 factors of a singular one showed only 1.4e8.

**The probe.** A fixed random right-hand side rides along with the first batch. If uᵀS = 0, its residual cannot
fall under |uᵀc|, so a residual of 1e-7 shows that the matrix is nonsingular, whatever the factors are worth.
Without that certificate:

- FP32 factors say `ill_conditioned`.
- FP64 factors say `singular` if the estimate reaches 2⁵³, as in LAPACK, or if the probe's corrections are as
  large as its solution. They solve otherwise; that is how κ = 1e12 passes.
- Factors whose unrefined solve is not backward stable say only `inaccurate`. So does an estimate that the probe
  does not bear out, or a stall that the condition number cannot explain.

Orders from 2 to 306, three panel widths and six seeds of each family gave
19,440 verdicts. None of the 2,916 on singular families was `solved`, and no regular family was called singular.
The FP64 ones that were `inaccurate` instead of `singular` all had infinite solves: a zero pivot, which the factorisation
must report itself.

**GCR instead of plain refinement, for FP32.** Each step already yields S·δy, as the difference of two residuals,
so minimising over all earlier steps costs no further solve or product. To imitate large n, noise of deviation σ
was added to a random matrix of order 2,000 before it was factored. By extrapolation, σ = 1e-3 is like FP32 at
n = 32,000, and 2.5e-2 like 250,000. Passes, for six seeds:

| σ | plain | GCR, judged over 4 steps | over 8 steps |
|---|---|---|---|
| 1e-3 | 9–10, one gave up | 8–9 | 8–9 |
| 4e-3 | 16–22, one gave up | 12 | 12 |
| 1e-2 | 25–36, three gave up | 16–17, one gave up | 16–17 |
| 2.5e-2 | all gave up | all gave up | 25, five gave up |

So the patience grows with n, from 4 to 12 steps, as the price of a new factorisation does. Expect random matrices
of the largest size to need FP64. FP64 factors use plain refinement, whose corrections the verdict reads.

**Passes at n = 8,000** (`numeric_bench answers`, d = 256), stopping at a componentwise error of 3ε:

| | dam | bridge | thin-walled | random | κ₂ = 1e10 |
|---|---|---|---|---|---|
| FP32 | 3 | 3 | 4 | 7 | gives up after 5 |
| FP64 | 2 | | | 2 | 3 |

**The condition estimate** is one round of the block estimator, four columns wide: three solves beside refinement's,
where LAPACK's takes up to eleven. The same solves estimate ‖C·S⁻¹‖∞, so the forward error is that of x and not of
the scaled unknowns.

**The guard.** A row whose terms all vanish beside ‖y‖∞ is measured against ‖y‖∞, but only if its residual is also
under ε‖y‖∞. Without that second condition, such a row could be wrong in its first digit at n = 32,000.

**What tests found.**
- One flipped bit slowed refinement until it stopped at 1.6e-13: inside the gate, but far worse than LAPACK. Now only
  sound FP64 factors may stop above 8ε.
- One damaged correction made a matrix with κ = 1e10 `singular`, which ends the job. Hence the rule on unexplained stalls.
- A consistent singular system took 13 passes in FP32, because b went on converging after the probe had failed. Now
  all columns stop together.
