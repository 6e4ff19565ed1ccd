# Numbers that had gone through float32 could still decide x

**Found by** an independent check of [2670](2670-a-widened-matrix-decided-x.md) and [2671](2671-rounded-loads-in-other-units.md). x was up to 14 times its size off.

**Cause.** We looked for 29 zero bits in nine numbers of ten. A factor, a print with 11 to 16 digits, or a few exact rows hid them.

**Fix.** One test serves the upload, the matrix and the loads: a third of the numbers lie within 10⁻¹⁰ of a float32 that they fill, after a power of ten or a common factor is taken out. Short decimals have no vote.
The search for a factor allows for the noise of text. Rounded loads are also found beside as many exact ones.

**Both rates,** on fresh draws. Of the new tests' 24 families that must be refused, 14 were solved in 30 draws of 30. With the fix, all `*Numbers*` tests were run on 20 fresh draws each: 3 of 5,380 were wrongly solved, and 4 of 4,640 wrongly refused. That was before 2856's change, and the last one of 2853's.

**Left.** One factor that is no usual power of ten still hides it beside exact rows, or in a print of under 15 digits: `RoundedMatrix.IsExpectedToFailToShowItsFloat32BehindAFactorAndTwelveDigits`. More tries would add to the false finds of [2870](2870-an-exact-mesh-passed-for-float32.md).
A complex factor whose parts are no powers of ten hides the rounding, and so does a factor for each row.
A few numbers show no factor: any one number is a rounded one times some factor, so they have the bits of exact ones.

**Tests.** `RoundedNumbers.OfAMatrixThatHidesItsFloat32AreRefusedOnlyIfTheyDecideX`, `RoundedNumbers.OfLoadsThatHideTheirDigitsAreRefusedOnlyIfTheyDecideX`, and `ExactNumbers.OfAnIllConditionedMatrixAreNotTakenForHiddenFloat32`.

**Cost.** The look at each uploaded part takes 67 µs in all, and that at each column of loads 0.2 ms. Such a matrix gets the passes of 2670.
