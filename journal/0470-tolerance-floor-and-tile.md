# The tolerance, the floor and the tile, chosen so that the passes do not grow with n

**Problem.** On 64 machines `dam` at 64,000 took 10 passes, where the numpy prototype takes 6 or 7. At 250,000 a pass reads 500 GB.
A tile's allowed error is `tolerance · max(its norm, floor)`, in a matrix whose rows sum to about 1. We had 1e-3 and a floor of 1.

**How we knew why.** Each pass gained a factor of 200 at n = 32,000 and of 63 at 64,000. A far tile's norm falls as 1/n while their number
grows, so an ever larger part of the far field lay under the floor. Its errors are smooth and add up almost in step: twice
the blocks cost a factor of 2.5 to 3 in that gain, where independent errors would cost 1.4.

**Options,** for `dam` with tiles of 512: percent of the entries, MB of factors, passes. `numeric_bench low-rank --unstored` makes the rows afresh for each pass,
so the reference reaches any n.

| tolerance | floor | n = 32,000 | n = 64,000 | gain per pass at 64,000 |
|---|---|---|---|---|
| 1e-3 | 1 | 7.2, 157, 8 | 3.7, 305, 9 | 63 |
| 1e-3 | 0.1 | 8.3, 179, 7 | 4.9, 391, 7 | 390 |
| 1e-3 | 0.01 | 8.5, 184, 7 | | |
| 3e-4 | 1 | 8.8, 185, 6 | 4.7, 369, 7 | 280 |
| 3e-4 | 0.1 | 10.0, 212, 6 | 6.1, 476, 6 | 1,400 |

At 1e-3 the near tiles, whose error is relative, bound the gain whatever the floor. An earlier trial (n = 30,000, shuffled, 1e-3; percent / GMRES
iterations for `dam`; `bridge`) had spoken for a high floor: at 1e-3, 9.3/8; 11.6/7. At 1, 8.2/8; 9.3/7. At 10, 6.7/9; 6.2/10. Our wrong guess
was that this would hold at any n.

**Decision.** The tolerance is 3e-4, and 3e-5 on the second rung. The floor is min(1, 64/blocks). Beside a diagonal tile whose
inverse is large it is up to 100 times lower still, which the resonant `antennas` need.

| | n | tile | entries, % | MB | passes | the prototype: MB, passes |
|---|---|---|---|---|---|---|
| `dam` | 16,000 | 512 | 14.4 | 80 | 5 | 167, 6 |
| `dam` | 32,000 | 512 | 8.8 | 185 | 6 | 397, 6 |
| `dam` | 64,000 | 512 | 5.1 | 401 | 6 | |
| `dam` | 128,000 | 512 | 3.7 | 1,065 | 6 | |
| `dam` | 128,000 | 1,024 | 3.3 | 1,178 | 7 | |
| `dam` | 250,000 | 1,024 | 2.0 | 2,558 | 6 | 6,100, 7 |
| `bridge` | 16,000 | 512 | 19.0 | 102 | 6 | 200, 5 |
| `bridge` | 32,000 | 512 | 11.5 | 232 | 6 | 483, 6 |
| `bridge` | 64,000 | 512 | 7.3 | 555 | 7 | |

The prototype keeps FP32, and stops at a componentwise error of 1e-13 where we go on to 7e-16. Its figures at 250,000 are of another dam. We did not take `bridge` beyond 64,000,
or finish a run at 250,000 with tiles of 512.

**The tile.** The updates cost blocks³, and the chain of panels grows with the tile. At 30,000, tiles of 1,024 had 10.6% of the entries against 8.9% for 512,
and a critical path of 3.6 s against 2.2. At 128,000 they halve the updates (85 CPU-seconds against 167), and the panels' part of the chain is
8.6 s against 6.8. So the tile is 512 up to n = 120,000, and then grows to keep 240 blocks. That also gives each of 256 workers one strip to compress.

**Passes that were spent for nothing.**
- The probe went on to 1e-8, though 1e-6 accepts it. It starts a pass behind the loads, so it was about to become the last to finish.
- Rows within 3ε are left out of a correction ([0430](0430-measuring-the-residual-and-the-digits.md)), and the target is 3ε too. So a run could end 3.1e-15, 7.4e-16, 2.5e-16.
  Now that does not begin on what looks like the last step, and the same run ends 3.1e-15, 3.0e-16. *Ending* it there as well was wrong:
  `penalty-supports` no longer converged.
- The condition's two columns finish before the loads, and the gate needs no pass of its own.
