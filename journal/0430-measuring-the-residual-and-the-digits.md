# A floating body is refused by its measured residual and error, not by a lower threshold

**Problem.** An elastic body without supports, from another code, had a condition estimate of 8.6e15, just under 2⁵³. It was
"solved" with a residual of 11% of b. Errors of 2e-13 in the entries act as a very weak spring: x is huge, and beside a huge x
any residual is a tiny backward error. Regular systems of 2-norm condition 1e12 reach estimates of 2e14, and the estimate grows
with n, so no threshold parts the two kinds.

**Measured,** in FP64 at n = 1,500. Errors are against refinement with extended residuals, in the scaled unknowns.

| system | estimate | residual / b | error of x | verdict |
|---|---|---|---|---|
| `unsupported-unbalanced`, noise 6e-14 | 2.1e16 | | | refused, as before |
| noise 2e-13 | 6.3e15 | 3.6% | | refused; was solved |
| noise 6e-13 | 2.1e15 | 1.1% | | refused; was solved |
| noise 2e-12 | 6.4e14 | 0.22% | 6e-5 | warning |
| noise 1e-10 | 1.3e13 | 6e-5 | 3e-6 | warning |
| `unsupported-balanced`, noise 2e-13 | 6.3e15 | 1e-5 | 1e-3 | warning |
| the same matrix, b = A·x₀ | 6.3e15 | 5e-16 | 3e-4 | warning |
| `condition-1e12`, b = A·x₀; random b | 4.4e13 | 4e-15; 1e-4 | 5e-5; 2e-5 | warning |
| `condition-1e14`, b = A·x₀; random b | 4.6e15 | 4e-15; 0.6% | 5e-3; | warning; refused |
| `dam` with penalties of 1e20, any b | 1.3e3 | 6e-16 | 8e-16 | solved |

Complex copies at n = 300, with a phase on each row and column, cross the line at the same estimates: refused with 1.1% at
1.3e15, solved with 0.35% at 4.2e14.

**Decision.**
- The gate also bounds ‖c − Sy‖ / ‖c‖, in the ∞-norm and the 2-norm. The limit is 0.5%, because our scale factors are powers of two
  and a user's need not be. The residual's own rounding is added, since at small n it can be measured as zero by luck.
- From an estimate of 1e11, one more pass and solve measure each x's error as the correction that it would get. A tenth refuses it.
  Below that estimate the error cannot be so large, so ordinary jobs pay nothing. Such a matrix's certificate is not reused.
- Refinement does not stop at a tiny backward error while the residual is above 0.1% and still falls. That rescued `condition-1e14` with a random b.
- The probe's solution is nearly the weakest direction, so its largest entries name the unknowns that move, at no cost.

**A wrong guess.** We expected a second right-hand side with a known solution to tell the two kinds apart. The table's
b = A·x₀ rows are that experiment: the floating body gets x₀ back to 3e-4, and the regular 1e12 to 5e-5. A rigid motion is one
direction in n, and rounding errors have only a share of 1/√n in it. The load's own residual and correction say far more.

**A second wrong guess.** With those limits, noise of 2e-11 at n = 3,000 was solved with a true residual near 0.02%, and numpy's
`b - A @ x` showed 0.9%. Plain sums of n terms round about 0.2·√n times as much as ours: 3.4, 8.9 and 13.6 units at n = 300, 1,500 and 3,000,
where the true residual is 0.3. An engineer who checks us must not see 1% either, so the allowance for rounding now grows as √n/6, up to 25. That moves
the line from an estimate of 1e15 to about 2e14 for a load that pushes the body, so the table's row for 2e-12 is now refused, with 0.7%. `condition-1e12`
with a random b has an allowance of 4e-5 at n = 4,096.

**What remains.** A floating body with noise and a balanced load is solved, rightly for the matrix as it is stored. Only
the warning tells.

**What the new families found.** In the simulation, `penalty-supports` needed FP64 at a condition of 100. Its held unknowns are about
1e-20, and each correction of the other rows' rounding noise spilled 1e-23 into them. Now, once the largest residual is
rounding noise, rows that are satisfied are left out of the correction. Leaving them out from the start cost `random` a pass.
