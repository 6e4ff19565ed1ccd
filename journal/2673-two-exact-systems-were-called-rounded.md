# Exact smoothers, and a body on very weak springs, were called rounded

**Found by** an independent check of [2653](2653-rounded-frames.md), and by seed 166 of the simulation's rivals.

| system | cause | fix |
|---|---|---|
| I + w·DᵀD, as for Hodrick and Prescott's filter | Each column misses its balance by the 1 on its diagonal, as rounded forces do | Misses do not count if most columns are difference stencils: they nearly cancel, and are small multiples of one number off the diagonal |
| six unknowns, with residues such as 2⁻⁵⁸ in place of zeros | The residues have few bits, so the matrix seemed shortened. One entry that had ten digits by chance then gave its rounding | Such residues say nothing of formats |

**Tests.** `ShortNumbers.OfAnExactSmootherAreSolved`, `NumbersWithAllTheirDigits.BesideWhatDifferencesLeaveForZerosAreSolved`, and `Simulation.RefusesNoneOfTheSoundSystemsThatWereOnceRivals`. The fixes cost no pass.
