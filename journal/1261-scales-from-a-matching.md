# Where an equilibration hides columns, a matching finds the scales

**Problem.** An interface's equation t₁ + t₂ = 0 has the largest entry of both tractions' columns. So the equilibration leaves their other entries at 1e-11, compression drops those, and the factors are of a
singular matrix. A rigid footing's equilibrium does the same. The conditions after equilibration were 5e12 and 4e10 at n = 2,000, and from 1e11 on the verdict asks for dense FP64 anyway.

**How we know it in a job.** Among each row's 20 largest entries, many columns find no row of their own in which they are within 2⁻⁶ of the largest: 168 to 789 of 2,200, against a few in sound scales.

| option | result |
|---|---|
| take columns' scales only from dense rows | not built: under a flat footing the dense rows have the wrong scale too |
| Sinkhorn's iteration; geometric means | not built: the first needs many passes for a factor of 1e10, and rounding noise in place of zeros spoils the second |
| the Hungarian method on the largest entries, after one pass with the crowded columns raised by 2⁸⁰ | the tiled matrix became sound. **Yet all still failed,** since refinement measured in the old scales |
| the same scales for refinement too, with one more pass for their norm | `footings` and `layers` were solved, with conditions of 4e3 to 3e6. A model of zones with conductivities 1e6 apart was not |
| **begin again with every entry that the checking pass shows to be too large** | that too. Its first proposal had made 1,509 rows outgrow their scale, and its second none |

Raising only what competes with the unmatched columns matters. From the rows' side, one raises nearly everything, and the pass shows nothing new.

**Cost.** Nothing for a matrix in sound scales. Three more passes as a rule, and ten at most. A kernel such as log r, whose entries are all alike, wastes one and is left alone.

**The price.** Whether a model is held is then judged in the better scales, so the low-rank method may solve what the dense one refuses. Noise in place of zeros could be raised like a unit. We count on
raised noise not compressing, and have no test of that.

**What remains.** The transposes of such matrices. Stored as they stand, 15 of 16 with interfaces were solved, and none of four `footings`. With `--transpose`, `footings` goes dense, since the transpose is judged in its own equilibration.
