# Penalties between unmatched meshes stay compressed, in FP64

**Problem.** [1262](1262-ties.md) mixes small sets of tied rows. Where the meshes do not match, the sets are chains as long as the interface. Balanced by its sum, a penalised row keeps the penalty, and its own equation falls under the tiles' tolerance.
`unmatched-ties` at n = 16,000 made 10 passes on useless factors, went dense, and made 19 more. At the full size, dense takes 22 minutes.

**Decision.** A rung whose tiles, rounds and root are in FP64. The numerics are the same templates, and a cluster runs them through the same tasks, checkpoints and twins.
- **Rows are lifted.** One more search for neighbours, with fifteen columns in sixteen hidden, gives each row's ninth largest entry of a sample: an ordinary one, unless the row has 60 penalties. A row whose ordinary entries are 2⁷ times under the median row's is raised to it. That needs no new kind of pass. The columns' scales are right already, since a penalised row counted as 1 in them.
- **Tolerances are absolute**, 1e-4 of an ordinary tile, and so is the rounding of fetched rows.
- **Ranks are found without a Gram matrix** where a tile's norm is over 1e5 times its allowed error. A Gram matrix has eight digits, and such a tile needs twelve. Other tiles keep the quick way.
- **The iteration measures residuals in the lifted scales**, as it does with ties.
- **No FP32 factors are made first.** Over 24 untied rows whose third entry is 1e4 times their twentieth end the first attempt after its ordering, as `penalties`. On a cluster, the rung keeps that ordering.

The rung is `Feature::fp64_low_rank`, and a job's record that has it is stamped 5. Factors of 64 bits cannot be unpacked as FP32 ones.

**Options.** `solve --here` on four shared cores, in user CPU-seconds, which vary by a third with the machine's load. One run each, with rounds forced, and with about 2.5 s for making the example. `dam` took 8.3, and seed 1 took 43.5 before.

| n = 16,000, seeds 1 and 2 | CPU s | passes | factors, MB |
|---|---|---|---|
| tolerance 3e-4, copy 1e-12 | 30, 35 | 5, 7 | 291, 341 |
| 3e-5, 1e-12 | 26, 28 | 5, 7 | 294, 471 |
| 3e-4, 9e-10 | 28, 30 | 5, 7 | 293, 339 |
| 3e-4, 1e-7 | 28, 29 | 5, 8 | 309, 325 |

Neither tolerance matters much, so we took 1e-4 and 3e-10. FP64 factors without lifting do not converge, and `fp64_test.cpp` keeps that so. [3831](3831-soft-motions-get-a-copy-that-shows-them.md) has the results on new seeds.

**Wrong turns.**
- The first rule took the fifteenth entry of the sample, and took a hidden entry for a shown one if it was over 1. A model of 228 unknowns has 14 sampled columns, so its rows were lifted by 2³⁶ at random, the copy lost six digits, and refinement took 61 to 411 passes. The simulation found it, in seed 69 of the rounds. Now only a full list of shown entries counts.
- One seed took 19 passes. Its probe went from 1.1e-6 to 7.7e-7, which was all that its target of 1e-6 asked, and that passed for standing still.

**What remains.** Every number has 64 bits, so the factors take five or six times `dam`'s bytes, and a cluster moves as many more. Tiles without penalties would do with 16 or 32; multipliers would not, since penalties magnify their errors.
The queue reserves memory as for FP32. A worker that runs short drops the copy or ends the attempt, and the ladder goes on as it did before.
