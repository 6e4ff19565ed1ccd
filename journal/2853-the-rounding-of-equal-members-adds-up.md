# A beam of equal members, printed with seven digits, was 31% off

**Found by** an independent check of the clients.

**Cause.** Its rounded forces miss their balance by a unit, which acts like a spring to the ground. The verdict took the columns' errors for independent, but equal members are rounded alike, and their springs add up.

**Fix.** Where the forces show their rounding, the misses themselves are summed over the softest motion. If chance does not explain the sum, and it is a tenth of that motion's stiffness, the job is refused.

**What failed.** Signed shares of the motion cancelled where a negative spring left two motions equally soft. And so few numbers can pass for fixed-point ones, which hid the diagonal's coarser unit.

**Both rates,** on fresh draws.

| beams | before | now |
|---|---|---|
| simply supported with seven digits, over 15% off, and solved | 42 of 150 | 7 of 150 |
| the same under 5% off, and refused | 11 of 150 | 11 of 150 |
| on one pin, with six digits or in float32, and solved | 7 of 800 | 6 of 800 |

**No verdict serves all.** Take a beam whose 12·EI/l³ is 256,663,900, with 513,327,700 on the diagonal. It is a beam whose numbers were rounded to seven digits, and it is also an exact one that vibrates, with masses that take 100 from each diagonal entry.
One needs a refusal, and the other its x. Whole numbers count as exact, since typed springs and masses are far more common there.
Five of the six on a pin were never examined for near misses, as happens to whole numbers. The sixth's sums were as orderly as equal masses make them. The seven others were not examined one by one.

**Tests.** `ShortNumbers.OfABeamOfEqualMembersAreRefusedOnlyIfTheyMoveX`, `ShortNumbers.DoNotHoldAFrameOfEqualMembers`, and the expected failures in `RoundedBeam`.

**Cost.** With low-precision factors, one more refined solve where the misses may matter.
A typed chain of 8765.4 and 12345.7, with springs of 0.1 to the ground, is now refused. It has the bits of a rounded chain without them.
