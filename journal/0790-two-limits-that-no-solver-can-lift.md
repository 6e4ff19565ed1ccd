# Two limits of "free to move" that no solver can lift

The [list of promises](../tests/audit/promise-list.md) marks X14 and X15 as taking back part of the requirements. Those ask for a backward error of 100·n·ε against the uploaded numbers,
and every x that these two let through has that. Both stay in [the promises](../docs/promises.md#2-right). X14 and the first half of X15 cannot be removed. For the second half that is not shown.

**X14: a missing support is not always refused.** The service sees only A and b. Errors in a floating body's entries make its matrix regular: it is then, number for number, the matrix of a body on springs.
Here is `unsupported-balanced` at n = 600, with each entry multiplied by 1 + δ·noise, beside two supported models. LAPACK's dgesvx solves all of them with INFO = 0 and a backward error of at most 1e-15.

| model | dgesvx's condition | its residual / b |
|---|---|---|
| floating, δ = 1e-12 | 7e14 | 1e-5 |
| floating, δ = 1e-10 | 6e12 | 5e-8 |
| `springs-1e-10`, supported | 9e10 | 3e-6 |
| floating, δ = 1e-6 | 6e8 | 1e-11 |
| floating, δ = 1e-3 | 6e5 | 1e-14 |
| `thin-walled`, supported | 7e4 | 8e-14 |

A threshold that refused the fifth would refuse `thin-walled` at the sizes that we are for, whose condition is 2e5 at n = 4,099 already. No other test can do better, since one input must have one verdict,
and we promise to solve what dgesvx solves. [0430](0430-measuring-the-residual-and-the-digits.md) tried a second right-hand side, in vain. The page says that the warning tells, and that is not always so: with errors of 1e-6
the forward error can be estimated under 10⁻⁶, and there is none. That is old behaviour, and open. A warning from a lower condition would narrow it, and was not tried.
It could not close it, since the fifth is conditioned like a supported model. `Units.AFloatingBodyWithInexactEntriesIsRefusedOrHasAWarning` is expected to fail.

**X15: an unknown that barely affects the equations may have no right digit.** Take x₁ = 1 and x₁ + x₂ = 1 + 10⁻¹⁷. In FP64 the second load is 1, so x₂'s digits were gone before the upload. In general,
if every term of an unknown is under ε times its row's, then loads within one rounding of each other give it any digits. A bound on the backward error never promised them.

**X15: from a condition of 10¹⁴ the verdict depends on b and the method (open).** What follows is why we left it, and no proof that it must be so. Such a matrix is within about 10⁻¹⁴ of a singular one, and 100·n·ε is more than that for any n. So by the requirements' own measure it is singular,
and it is regular too: either verdict keeps them. Only a fixed threshold would depend on neither. Under 2e15 it would refuse `condition-1e14`, which dgesvx solves. Above that it would let through floating bodies
whose residual is over 1% of b (0430). The low-rank method refuses only on a motion that the stored A maps to rounding noise. It could ask dense FP64 for a second opinion, but that could only turn some refusals of
floating bodies into answers, and would cost each of them a dense solve.
`Verdicts.OnAMatrixThatIsNearlySingularDoNotDependOnTheLoad` is expected to fail: `springs-1e-14`, whose condition is 1e15, is refused with its own load, and solved with its first column as the load.
