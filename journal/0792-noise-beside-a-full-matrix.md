# Noise beside a full matrix can still pass for a support (open)

Left by the fix of what an independent tester found in [0791](0791-noise-taken-for-units.md).

**How it shows.** Put that beam into one matrix with a boundary-element model, or give its unknowns very different units, or give it one column of over 32 entries, as a distributed support does. It then gets unit-free scales. If its loaded equations keep the rule of 1%,
as when it is only pushed sideways, it gets a huge x, and equations without a load may miss by more than b. The job carries the warning that x means nothing if the tiny entries are noise. Before
[0646](0646-a-supported-model-is-called-free.md) it was refused.

**Why it is open.** Multiply the beam's horizontal equations by 10¹⁶, and divide the columns of its axial forces by as much. That is, number for number, a beam on inclined rollers, which is held.
So no verdict that is the same in all units can refuse the one and solve the other. Only a guess from the units as stated can, and 0791 makes one for the matrix as a whole.
A guess for each block, from how many entries of a column the new scales lift, would refuse more. It was not tried. Holding rows without a load to the old rule would bring back 0646 for ties and for large sums.

**Test.** `Units.AreNotBlamedForRoundingNoiseBesideAFullMatrix` checks the warning, and is expected to fail on the verdict.
