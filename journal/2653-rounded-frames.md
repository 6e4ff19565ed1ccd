# A rounded frame that could turn got an x, and an exact cantilever got none

**Found by** an independent check of the verdict: up to 11 of 12 frames on one pin were solved. Our sound controls, and that check, then showed the cantilevers.

**Cause.** Only a gap among the softest motions made the verdict look at the last digits. A slender frame bends so easily that a free motion leaves no gap. A cantilever has one of 39.

**Fix.** The forces in a column balance in each direction. Rounded ones miss that by a unit or two, far more often than chance allows. That now serves in place of the gap, for the four softest motions.
So do long numbers in no simple ratio, for a regular mesh. A gap under 100 no longer counts if the forces balance exactly and stand in simple ratios.

| also wrong | cause | now |
|---|---|---|
| 2303's body with every other row in float32 got an x | Four rows with true sums outvoted eleven that fitted | Sums far beyond any rounding have no vote |
| A ladder with nine digits got an x | Its numbers were multiples of 0.02, which passed for their unit | The coarser unit counts |
| A ladder on rollers got an x by low rank | Rough factors made the slide seem about ten times too stiff | Near the limit, refinement measures it |
| A held net whose rows were divided by nearly equal areas was refused | That passed for noise in its symmetry | Not if its sums vanish exactly |

**Both rates,** on fresh seeds: `FARSOLVE_FIRST_DRAW=123001 FARSOLVE_DRAWS=50 numeric_test --gtest_filter='*Numbers*'`.

| systems | wrong verdicts |
|---|---|
| that must be refused, in 234 families | **1 of 11,700 solved:** a chain cut to four digits, as before this change |
| sound, in 177 families | **8 of 8,850 refused:** 4 Markov chains of two decimals, and 4 penalties on numbers of four digits |

On the seeds that we worked with, 2 of 200 regular beams on a pin were solved too.

**Left.** These traces are statistical, and a body whose errors happen to leave none has the bits of an exact one on weak springs ([2303](2303-more-traces-of-floating-bodies.md)). K + 10⁻⁴·I with a small skew part is still refused, as a noisy K.

**Tests.** `frames_test.cpp`, and two in `hidden_errors_test.cpp`.

**Cost.** One to three wide passes for a matrix with ‖S⁻¹‖ over 300·√n. A rounded frame that is held is refused if eight deviations of its rounding match its stiffness. It was not timed.
