# The halo, the colours and the levels

**Problem.** The first rounds ([1300](1300-skeleton-rounds-from-tiles.md)) left a root of 22 steps at n = 250,000, and on separate machines a step took 0.4 s.

**Method.** `numeric_bench rounds`, one run each on a busy machine. Counts and bytes repeat exactly; CPU times vary by a fifth. A copy of A with tiles at 1e-4 stands for A, and
*iterations* are those of GMRES on it, for nine digits. *Chain* is the CPU time of the longest chain of tasks, without any transfer.

**A wider halo beats a looser tolerance.** `dam` 32,000 in groups of 1,024, one level, with a dense halo:

| halo | tolerance | left | iterations | ms a task | MB of factors a group |
|---|---|---|---|---|---|
| 1,400, as in the prototype | 1e-3 | 7,307 | 5 | 161 | 6.7 |
| 1,400 | 3e-3 | 4,593 | 6 | 144 | 7.3 |
| 1,400 | 1e-2 | 2,472 | 9 | 131 | 7.7 |
| 3,000 | 1e-3 | 4,025 | 5 | 265 | 11.4 |
| all neighbours | 1e-3 | 2,992 | 5 | 860 | 22.5 |
| 3,000 | 3e-3 | 2,593 | 6 | 216 | 11.6 |
| 3,000, **in low rank** | 3e-3 | 2,621 | 7 | 117 | 4.4 |

So each neighbour's part of the halo is compressed once the skeleton has been subtracted, and the update is a product of small cores. Those tiles may miss 3% of what the skeleton may:
at 30% the same run took 9 iterations. Twice as many neighbours gained nothing.

**`dam` at 250,000,** in 240 groups, with a halo of 4,000 and a tolerance of 1e-3:

| | root | steps | chain of each level, s | CPU, s | factors, MB | iterations |
|---|---|---|---|---|---|---|
| the ring alone | 250,000 | 240 | | 260 | 2,564 | 3.5 |
| two levels, with the dense halo of 1,400 | 18,470 | 22 | 0.9, 1.1 | 66 | 2,180 | 6 |
| one level | 18,380 | 32 | 0.8 | 34 | 1,180 | 5.8 |
| **two levels** | **4,939** | **10** | 1.0, 1.4 | 44 | 1,220 | 5.9 |
| two levels, four colours | 7,645 | 8 wide | 0.8, 1.1 | 49 | 1,240 | 5.7 |
| two levels, a halo of 7,000 | 2,876 | 3 wide | 1.1, 1.5 | 39 | 1,250 | 6.3 |
| two levels, a halo of 3,000, tolerance 3e-3 | 2,742 | 3 wide | 1.1, 1.2 | 39 | 1,040 | 9 |

A wide step has about 1,024 unknowns, and the others 512 to 575. The row with the dense halo had a copy at 3e-5. A task of the first level fetches 6.5 MB of tiles and 2.4 MB of pieces, at worst 16;
one of the second fetches 5.0 and 6.6, at worst 18. The halo of 7,000 makes the pieces a third larger, which costs about what its smaller root saves.

**Decisions.**
- Five colours. Four shorten the chains by 0.35 s, and add three wide steps. With three, one level left 22,140 where five left 14,227, at 2e-3. Eight gained 7% at best.
- A second level from 14 blocks on, unless the first kept over half. It gains little where the ranks are high: `valley-top` in [1302](1302-rounds-on-ill-conditioned-models.md).
- The root has narrow blocks, for the shorter chain of [0470](0470-tolerance-floor-and-tile.md). We did not time that on separate machines. It cut the merging of a strip from 90 ms to 31.

**Against the roofline.** A task of 1,000 unknowns takes about 90 ms. A profile has half of that in the product and solve kernels, and the rest in transposes, packing, gathers and allocation,
none over 7%. So a factor of two is left, and no single place holds it. By phase: compressing the halo 26%, the inverse 11%, LU 9%, the skeleton 8%, packing 8%, the diagonal block 7%.
The chain is twice five mean tasks, since it runs through the groups with most neighbours.

**What did not help.** Dividing each tile's tolerance by its unknowns' weights saved 0.2 iterations, and was deleted. Updates at a third of the tolerance saved none for `dam`, and cost 30% more bytes;
at three times it they cost 1.3 iterations.
