# Rough factors use the same refinement, with a probe whose error is refined

**Problem.** Low-rank factors are good to about three digits. They say nothing about the condition of A, a floating body's
backward error converges with them all the same, and at the full size each product with A reads 500 GB.

**One mechanism.** The GCR that serves FP32 ([0022](0022-answer.md)) is Anderson mixing under another name, and each of its steps
already measures the true residual, so no pass is spent on verifying. What is new is three columns that ride along.

- *The probe.* Solving S·y = S·y₀ is the same as refining its error, S·e = 0 from e = y₀. The first pass then forms S·y₀ with no
  special case, and if e does not vanish, each pass measures S·e without cancellation. It must fall to 1e-6.
- *Two columns for the condition.* The first two solves of the estimator choose the unit vector and the signs that the inverse
  magnifies most. Rough factors are good enough to choose, and the two solves are then refined to 1e-4, so the figures are true
  lower bounds. With one load that makes four columns, which the products do at the speed of one.

**Passes,** with real block low-rank factors from a numpy prototype, in 12 × 12 tiles. The prototype's Anderson mixing stops at a
componentwise error of 1e-13. We go on to 2ε (4e-16), which is nearly all of the difference.

| | n | tolerance | prototype | ours | condition, over dense's | without mixing | with 3 directions |
|---|---|---|---|---|---|---|---|
| `dam` | 6,000 | 1e-3 | 6 | 7 | 1.00 | 7 | 7 |
| `bridge` | 6,000 | 1e-3 | 5 | 6 | 1.00 | | |
| `thin-walled` | 6,000 | 1e-3 | 7 | 9 | 1.00 | 10 | 8 |
| `helmholtz` | 4,000 | 1e-3 | 5 | 5 | 0.93 | | |
| `dam` | 6,000 | 1e-2 | 9 | 11 | 1.00 | | |
| `thin-walled` | 6,000 | 1e-2 | 12 | 13 | 0.73 | 27 | 19 |
| `unsupported-balanced` | 6,000 | 1e-3 | 14, no verdict | 7, singular | | | |
| `unsupported-noisy` | 6,000 | 1e-3 | 20, no verdict | 9, singular | | 9 | 9 |
| `springs-1e-10` | 4,000 | 1e-3 | 17 | 8, go to FP64 | | | |

The history is bounded at 256 MiB, which at the full size is 16 directions for one load and 3 for a batch of 16.

**The proof.** We compare ‖S·e‖₂ / ‖e‖₂ with the same ratio for y₀, which is at most ‖S‖₂. At 32ε the condition is at least 1.4e14,
whatever the factors did, so a condition of 1e12 cannot be mistaken for it. With 64ε, `condition-1e14` was refused at n = 5. Up to 1e-6 it is
only a suspicion.

**A wrong guess.** We expected refinement to polish e into a null vector by itself. It does for an exactly singular matrix, but with
noise of 2e-13 it stalled at 1.5e-13, sixty times above the least singular value: e had become an eigenvector of F⁻¹·S, and
not a singular vector of S. Leaving the residual's part along the factors' weakest left vectors uncorrected took it to 2.4e-15 in
one step. That costs two solves and two passes, and only on the way to a refusal.

**Giving up.** A probe that does not halve with each of four passes (six for large n) is lost; `condition-1e12` is given up after 6. If
it had shrunk at all, a tenfold tighter tolerance is advised. Over eight families at six tolerances, asking it to shrink to 0.3 was too shy:
it sent `thin-walled` to the dense method at 1e-2, though 1e-3 takes 10 passes. The rule still errs that way for matrices
that hardly compress. Loads are not given up while the probe gains, since they often stand still for as long as it does.

**Exact zeros.** An equation yᵢ = 0 has a componentwise error of 1 until yᵢ is exactly zero, which rough factors never give. Once
only such rows are left, entries that a correction nearly cancels are set to zero. That costs one pass.
