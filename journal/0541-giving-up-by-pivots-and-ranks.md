# An attempt is given up by its first pivots and by its ranks, and never by the clock

**Problem.** A Gaussian kernel of 32,000 spent 41 s in a low-rank attempt that could not converge. Its pivots were the errors of compression, so winners came from everywhere and the multipliers filled in.

**Not a budget in seconds.** A pause or a cut site would then send a good model to the dense method, when time is already short. Both rules read only the panels.

**Pivots.** The *usual pivot* is the one that three quarters of the first panel's do not exceed, over the Frobenius norm of the pivot block. Later panels say nothing, since earlier errors pass for pivots.
With the sequential reference, n = 8,192, and the usual pivot in units of the tolerance:

| | usual pivot | passes |
|---|---|---|
| a graded box; plates 1e-3 thick, mixed conditions | 63; 140 | 7; 25 |
| exp(−5r) in a volume; log r on an ellipse | 5.3; 4.5, and 3.8 at 16,000 | 9; 7 and 8 |
| exp(−20r²) + 0.1·I; sources two elements off a sphere | 2.1; 2.0 | 17; 25. Neither converges at 16,000 |
| the Gaussian with 0.03; 0.01; 0.001 on its diagonal | 0.58; 0.27; 0.024 | no convergence |
| sources 2.5; 3; 4 elements off | 0.78; 0.29; 0.063 | no convergence |

Under 0.4 the job goes dense at once. One more digit solved only one of the three such matrices between 0.1 and 0.4, so that rung is skipped.
We first took the *lower* quartile. That would have refused the thin plates: half of their pivots are tiny, 0.17, and they converge.

**Ranks.** With a share s of the entries, the LU took about s·(0.5 + s) of the dense arithmetic: 0.02, 0.08, 0.33, 0.78 and 1.15 at s = 0.04, 0.12, 0.34, 0.67 and 1. From the least s of the last three panels we predict the ring's time
for the rest, and give up if the cost model's whole dense solve is shorter. If the usual pivot is under 1e-3, success is doubtful, and during the first half the whole LU at that s must take under 0.3 of the dense time.
Models with three times `bridge`'s ranks go on, on 16, 64 and 256 workers (`prospects_test.cpp`).

**Measured** once each, n = 32,000 on 16 workers, where `dam` takes 27 to 31 s by the dense method:

| | what happened | solve, s | ÷ dense |
|---|---|---|---|
| Gaussian + 0.001·I | given up at the first panel; FP32 fails too | 86.7 | 1.09 of its own 79.8, on another machine |
| Gaussian + 0.1·I | given up at step 12 of 63 | 37.4 | 1.2 to 1.4 of `dam`'s |
| Laplace with a stray entry in each row | ranks grow; solved in low rank | 33.8 | 1.1 to 1.3 |
| `deficient-slices` | the same, in 17 passes, with 2.2 GB on one worker | 37.3 | 1.2 to 1.4 |

**What remains.** An attempt with sound pivots and low ranks that then fails in refinement costs a whole low-rank solve, and two if the next rung fails as well: about 1.3 and 1.7 times dense at this size, by our estimate.
At a few thousand unknowns both methods take about as long, so the limit of 1.5 does not hold there.

**Smaller d.** In dense tiles the tournament is partial pivoting whatever d is ([0472](0472-the-tournament-on-compressed-tiles.md)), so narrower tiles help only by ordering the columns otherwise.
Eight Wilkinson matrices of order 64 grow by 4e17 with tiles of 64, and are solved with tiles of 16. A test now shows that.
