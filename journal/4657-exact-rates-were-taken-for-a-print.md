# Exact rates were taken for a print

**Found by** an independent test of the verdict.
**How it showed.** Markov chains with rates in hundredths were refused as rounded, though all rows but three sum to exactly zero.
**Cause.** Since [3100](3100-what-every-entry-shows-counts.md), the digits of the longest entry are every entry's error. Vanishing sums already ruled out the rounding of *most* entries, but not that of all.
**Fix.** They now rule out both, by rows or by columns. Three in four would not do: a chain's printed rows of three entries vanish that often by chance. So the chance is counted, from the number of entries in a line and of different lines that vanish, and must be under 10⁻⁶. The other sums must have one sign.
Such a system still gets the warning that its numbers may be a print.
**Measured** with `solve --here`: chains of 30, 220 and 900 states and their transposes were refused in 36 of 36 draws, and now in none.
**Test.** `ShortNumbers.AreExactIfTheirSumsVanishAsNoPrintsWould`. `ThatMayDecideXAreRefusedUntilTheyAreCalledExact` had required this very refusal, and now uses a net whose sums do not vanish.
**Cost.** A matrix whose diagonal was summed exactly from rounded entries now gets a warning in place of a refusal.

**Both error rates,** with this and [4655](4655-an-elements-error-passed-for-a-field.md), [4656](4656-halves-hid-a-floating-body.md) and [4658](4658-typed-loads-decided-x-in-silence.md). They are the draws of `bench/verdict_rates.py`, seed 9091 and 12 rounds, through `solve --here`, and were not used for tuning.

| | systems | before | now |
|---|---|---|---|
| spoiled, and got an x | 533 | 65 | 65 |
| of those, with no warning | | 6 | 6 |
| exact, and refused | 240 | 5 | 5 |
| rounded so that x moves by under 1%, and refused | 287 | 19 | 19 |

Those draws have none of the four kinds, so this shows only that nothing else has moved. Seed 4242 gives 70 of 529, 6 of 240 and 24 of 309, before and now.

**The two frames of 3110.** One is cut to tens. Padding with zeros was only seen as a floating print leaves it, and just one of its numbers had that. A fixed last place now counts too.
That frame is refused, so seed 4242 gives 69 of 529. No other count of either seed has changed. The test is `LastDigits.OfAFrameThatWasCutToTensShowThoughOnlyOneIsTheLongest`.
The other still gets an x, with a warning. It has exact rows among rows of six digits, and too few different numbers to show that without a new guess.
