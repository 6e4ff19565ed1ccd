# Rounds on ill-conditioned models

**Problem.** At a tolerance that suits `dam`, slender and resonant models converged slowly or not at all.

**Today.** n = 16,000 in groups of 512, measured as in [1301](1301-the-halo-the-colours-and-the-levels.md): the root, and then the iterations. A dash is more than 60.
The second level is forced here: these roots are mostly too small to get one. The last column is the ladder's second accuracy, 3e-5 in 32 bits.

| | the ring | one level | two levels | one level, finer |
|---|---|---|---|---|
| `helmholtz` | 2.5 | 2,105; 3.4 | 5; 3.4 | 3,047; 2.3 |
| `valley-top` | 3.1 | 6,727; 3.5 | 5,264; 5.0 | 10,620; 2.4 |
| `cracks` | 2.7 | 4,351; 4.0 | 1,566; 4.5 | 8,241; 2.6 |
| `bridge` | 3.3 | 4,272; 5.5 | 617; 6.3 | 7,471; 3.3 |
| `slit` | 4.5 | 6,240; 5.4 | 4,822; 6.2 | 11,023; 2.9 |
| `hollow-section` | 4.0 | 2,705; 8.3 | 55; 8.4 | 5,465; 4.0 |
| `thin-walled` | 4.9 | 2,044; 11.6 | 4; 11.7 | 4,731; 5.6 |
| `raft` | 9.3 | 4,121; 13.2 | 1,089; – | 6,634; 7.6 |
| `antennas` | 10.1 | 1,436; – | 3; – | 2,005; 8.1 |

**What helped.**
- Pieces of a skeleton's rows travel in 32 bits. With all pieces in 16, `antennas` did not converge even at 2e-4, and with all in 32 it took 8.5 iterations. The weights multiply those roundings twice.
- The tolerances fall beside a diagonal tile with a large inverse, by the factor that the tiles already use. `slit` went from 11.3 iterations to 6.1, and its root from 4,732 to 5,816.

**What did not.**
- Squaring that factor got `antennas` to 16 iterations, but left 54% of `slit`, at which its rounds are given up. Resonant wires go to the next rung instead.
- Weighting the distant tiles ten times, in the hope that smooth errors matter most. `hollow-section` left 3,761 and took 6.9 iterations; a plain quarter of the tolerance left 3,894 and took 7.1.
- Our first measure was wrong. It always preconditioned the residual, so it could stall where GMRES does not, and it showed `raft` as hopeless at any tolerance.

**The cause, and the next step.** With an interpolative decomposition, a smooth field is as large on the redundant unknowns as on the skeleton. So all that is dropped there meets the softest modes
in the first order. If the kept basis is instead orthogonal to the redundant one, such a field has almost no redundant part. A dense numpy trial at n = 6,000, with 16 groups in turn:

| root; iterations | `thin-walled`, 1e-2 | 1e-3 | `hollow-section`, 1e-2 | 1e-3 |
|---|---|---|---|---|
| interpolative | 225; 20 | 1,069; 10 | 992; 13 | 2,383; 6 |
| orthogonal | 225; 15 | 1,085; 6 | 1,316; 8 | 2,480; 4 |

That is a third fewer iterations, and less than we had hoped. We did not build it: the next matrix would need each far tile multiplied by the bases of both its groups, and so a second exchange among all workers.
