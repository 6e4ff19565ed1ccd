# Floating bodies are told by their sums

Independent checks of the verdict found floating bodies that got an x: with cut digits, with one exact row, from a model, or five in one matrix. Exact Markov chains were refused.

**Cause.** [1646](1646-rounding-that-only-the-numbers-show.md) wanted one format for all numbers, errors with a mean of zero, and a gap among 14 motions. Its exceptions for exact systems were fitted to cases.

**Fix.** If a body can translate, each row, or each column, sums to zero. So its stored sums are supports or errors, and the verdict asks which.

1. Up to three formats are found, by the fewest digits that write the numbers. Numbers with all their digits have no error.
2. For rounding to nearest, toward zero, down and up, the digits foretell the sums' size, mean and scatter. Sums that fit are errors.
3. Sums that are too orderly for that, with a chance of 10⁻³ or so, prove the numbers exact: too many are equal, they scatter too little, or all have one sign.
4. Tiny sums of either sign, with no larger one in the body, are noise, whatever the digits. That covers quadrature, and arithmetic on rounded numbers.
5. The body is refused if it has no sums but errors, or they give the softest motion half its stiffness. Other motions keep the rule of 1646, now with the mean of cut digits.

Any matrix with ‖S⁻¹‖ ≥ 100·√n is looked at, and any model, so a mark that was missed no longer decides alone.

**Both rates,** on seeds that no threshold was chosen by: `FARSOLVE_FIRST_DRAW=50001 FARSOLVE_DRAWS=100 numeric_test --gtest_filter='*Numbers*'`. Orders are 5 to 600, by both methods, plain and transposed.

| systems | wrong verdicts |
|---|---|
| floating, in 150 families | **2 of 15,000 solved:** a boundary-element body with noise, and one with three decimals |
| sound, in 85 families | **16 of 8,500 refused:** 9 chains in whole percent with three successors, and 7 penalties on numbers of four digits |

Those penalties are new refusals. In the two that we read, the rounding of the tied rows was as large as their stiffness.

**What the numbers cannot show.** Each pair has the same bits, and needs both verdicts.

| sound | floating | verdict |
|---|---|---|
| A walk that goes up with p%, down with (99 − p)%, and ends with 1% | One that goes up with (p + ½)% and down with (99½ − p)%, cut to two decimals | refused, which returns no wrong x |
| K + D, with weak springs D | K, by a quadrature that errs by D | solved |
| A column in units of 6·10⁻¹⁷ | A column of zeros, computed with cos 90° | solved |

In the last two, refusing would be safe too. But every regular matrix is a singular one plus such a D, and every column is noise in some unit, so a rule must stop somewhere. Ours stops where the errors leave no trace.
Boundary elements in SI units have columns of 2·10⁻¹⁴. All three pairs are expected failures in `test_entry_errors.py`.

**What failed.** Five deviations for the mean of the sums let symmetric matrices through, whose rows share their errors. Counting whole digits took six decimals for float32. Noise without the condition of step 4 refused `layers` in mended scales.
An independent check found that adding real and imaginary parts refused damped bodies, whose supports cancel so. Each part now has its own sums. The rates above are of real systems.

**Tests.** `hidden_errors_test.cpp`, `Verdicts` and `test_entry_errors.py`.

**Cost.** Three solves of 14 columns for the first job on a soft matrix or a model. If motions stand apart, or short numbers allow a translation, one to three passes of 25 to 105 columns. None of it was timed.
