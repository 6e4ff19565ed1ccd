# Noise beside a full matrix passed for a support (open if both sides have mixed units)

Left by the fix of what an independent tester found in [0791](0791-noise-taken-for-units.md).

**How it showed.** Put that beam into one matrix with a boundary-element model, or give it one column of over 32 entries, as a distributed support does. It then got unit-free scales. If its loaded equations kept the rule of 1%,
as when it is only pushed sideways, it got a huge x, with a warning. Before [0646](0646-a-supported-model-is-called-free.md) it was refused.

**Cause.** 0791 guesses between noise and units for the matrix as a whole, so one full column switched the guess off.

**Fix.** The guess is also made for the matrix's sparse part: the columns with two or more entries in sparse rows, and few in full ones. A boundary-element model has no such column, nor have its multipliers and sums, in any units.
If that part has an entry under 2⁻³⁰ in the ordinary scales, and its own unknowns' scales lie within 2²⁰, its columns keep their ordinary scales but for one common factor (`without_lifting_noise`).
The rest is scaled as before. So a floating beam stays singular, and a held one is solved, even beside a body that needs the new scales.

**Tests.** `Units.AreNotBlamedForRoundingNoiseBesideAFullMatrix` has five models, four loads, and equations over forty orders, transposed and not. Without the fix, 50 of those 80 are solved.
`Units.DoNotChangeTheAnswerOfAHeldBeamWithRoundingNoiseBesideAFullMatrix` guards the other side. The test of loaded equations now takes the beam in mixed units, so that it still gets as far as that rule.

**Cost.** One more pass for a refused matrix that has a sparse part, and 56 bytes for each column in those passes, not 40. The guess can be wrong, as 0791's can. We compared 3,751 small systems before and after:
every real family, alone and beside a body with sums, and four models with constraints, in units over up to forty orders. Two verdicts changed, both to a refusal, as before 0646:
`arrow` at n = 24 and `zero-diagonal` at n = 3, beside the body and over forty orders, where their unknowns happened to look alike.

**A refusal that this fix causes (open).** A tester put a stiff truss, with compliances of 10⁻¹² in SI units, beside a body that needs the new scales. The compliances are taken for noise, and the model is refused, though each part alone is solved.
We tried a limit of 2⁻⁴⁸. That solved it, but a second tester then got a huge x for floating beams with noise of 10⁻¹⁴ to 10⁻¹¹, which normals computed from coordinates have. No limit separates the two, and a wrong x is worse than a refusal, so it is 2⁻³⁰ again.
`Units.AreNotBlamedForNoiseOfManyRoundings` fails with 2⁻⁴⁸, and `Units.TheCompliancesOfStiffBarsAreNotTakenForRoundingNoise` is expected to fail.

We also tried to tell the two apart by their solutions, with the limit at 2⁻⁴⁸. A beam that is pushed sideways does give itself away: x is 10¹⁹, and the residual is as large as the load.
One that is only loaded downwards does not. With noise of 10⁻¹⁴ its x is 4·10⁵ and its residual 10⁻¹³ of the load, as sound as the truss's, yet the noise has chosen its reactions. It is refused today, so we left the code as it was.

**Unknowns in mixed units (fixed later).** The guess above looks at the matrix after the ordinary sweep, which begins with the equations and so takes out their units. If the beam's unknowns had mixed units, it still got a huge x.
Now the sweep that begins with the unknowns is tried too (`scales_as_assembled`). If the part's equations then lie within 2²⁰, and it has faint entries, it keeps those scales. Two conditions came from the comparison below, and are waived if the part is then balanced
([0914](0914-a-nearly-diagonal-matrix-in-two-units.md)). Under half of its columns may have a faint entry, or some 280 more sound systems were refused. And the unit-free scales must have fewer such columns, or 27 floating beams were newly solved.

`Units.AreNotBlamedForRoundingNoiseAmongUnknownsInMixedUnits` was expected to fail, and now has 36 cases. `Units.OfItsUnknownsDoNotChangeTheAnswerOfAHeldBeamWithRoundingNoise` guards the other side.
The test of loaded equations now takes a beam with both sides in mixed units, and checks that it gets as far as that rule. The cases of 0646, 0791 and of the noise of many roundings still hold on a cluster.

We compared 33,768 small systems before and after: the real families, beams, trusses and constrained models, alone and beside a body, in twelve mixes of units, transposed and not. 518 floating beams that had an x are refused, and none that was refused has one.
**The cost** is 52 of 1,512 trusses, which are now refused. All have unknowns over at least ten orders, and equations in mixed units that happen to look alike. A wrong x is worse, so the fix stays, and
`Units.OfEquationsThatLookAlikeAreNotTakenForRoundingNoise` is expected to fail. A refused matrix with a sparse part is read up to four times more. Factors that the previous release made in scales that have now changed fail the gate, and are made again.

**The attack on that.** An independent tester compared 108,000 other systems. 1,928 floating ones lost their x, but three gained one: the second sweep had lifted part of their noise.
Its scales are now taken only if the unit-free ones have under half as many faint columns. That refuses the three and keeps 1,806 of the gains. It is a threshold fitted to those cases, and no proof.
`Units.AreNotTakenOutByASweepThatLiftsHalfOfTheNoise` fails without it. The cost is wider than trusses: 235 of 17,493 regular systems are newly refused, about a quarter of which dgesvx solves, and 22 newly solved.
They are held beams, tridiagonal matrices and bodies that carry stiff bars, all with mixed units on both sides. None of 12,048 boundary-element models with constraints changed.
Before and after, 4 of 782 bodies that carry a sparse structure were refused with only their unknowns scaled.

**What is open, and why.** The beam still gets a huge x and the warning if both the equations and the unknowns of the sparse part differ in scale by over 2²⁰, or if its unknowns do and half of its columns have noise.
For the first, two demands contradict each other: that units change no verdict,
and that every floating body that was refused stays refused. Take the beam on vertical rollers, multiply its horizontal equations by 10¹⁶, and divide the columns of its axial forces by as much.
That is, number for number, a beam on inclined rollers, which is held. So one A and one b are both a floating beam and a held one in other units, and any solver breaks one of the demands on them.
Only a guess from the units as stated can choose. We choose refusal where one side looks alike, and units where neither does: to refuse there too would bring back 0646 for every sparse system.

Neither the load nor the solution tells them apart, since they are the same b and x. Holding the rows without a load to the rule of 1% would refuse the beam that is pushed sideways, but no FP64 x can meet that for ties (0646).
`Units.AreNotBlamedForRoundingNoiseAmongEquationsAndUnknownsInMixedUnits` checks the warning, and is expected to fail on the verdict.
