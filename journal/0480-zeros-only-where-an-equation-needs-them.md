# Refinement rounds to zero only while an equation without a load needs it

**Problem.** Seed 408 of the simulation failed a `vandermonde` load case of condition 4.5e12 in all four attempts, with a componentwise error
of 1.6e-8. The steps showed why: 1.3e-8 after the first, and 0.3 after the second. [0431](0431-refining-with-rough-factors.md)
sets entries to zero that are under 1% of the largest correction. At such a condition every correction is 1e-5 of ‖y‖, and true
entries of 1e-10·‖y‖ were wiped at each step. No wrong answer came of it, but regular systems failed.

**Measured** over every family that is not singular, n = 2 to 60, mostly with loads that are not A·x₀. The batches, which we suspected too, were innocent.

| | `vandermonde` fails in FP64, of about 1,270 | `penalty-supports` needs FP64, of 2,353 | yᵢ = 0 is met exactly |
|---|---|---|---|
| round whenever the large rows are satisfied | 246 | 2 | yes |
| never round | 0 | 0 | no |
| nor set satisfied rows aside | 0 | 1,535 | no |
| **round only while a row with bᵢ = 0 has a componentwise error above 0.1** | 0 | 0 | yes |

**Why no test saw it.** The gallery's loads are A·x₀, whose x has entries of one size. Only a load that has nothing to do with an
ill-conditioned matrix spreads them over ten orders.
