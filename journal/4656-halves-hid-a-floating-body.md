# Binary fixed point hid a floating body

**Found by** an independent test of the verdict.
**How it showed.** A net with no support, cut down to multiples of 1/4096, got an x.
**Cause.** Since [3110](3110-the-guesses-that-were-not-needless.md), halves and quarters count as whole numbers. But the rule for a line's sum still gave them the last place of a float32, far under the true one, so the sums passed for supports.
And above n = 400, lines were not fetched if every entry fitted a float32.
**Fix.** Multiples of one 2⁻ᵏ are judged as the whole numbers that they are in that unit. Lines are fetched if most entries are far from filling a float32.
The first version refused exact nets that leak a few units everywhere. Only cutting leaves errors of one sign, and it takes half a unit an entry, so sums under 0.3 of a unit an entry are no errors.
**Measured** with `solve --here`, six draws each, on nets of 24 to 800 unknowns that were cut to 1/16, 1/4096 or 2⁻²⁰: 68 of 120 got an x, and now 12 do.
Those twelve are the sparse nets in sixteenths. In that unit they have at most four digits, and such whole numbers count as typed.
**Test.** `RoundedNumbers.InBinaryFixedPointDoNotHoldAFloatingBody`, `ShortNumbers.InBinaryFixedPointThatLeakALittleEverywhereAreSolved`.
**Cost.** Two more passes for such matrices.
