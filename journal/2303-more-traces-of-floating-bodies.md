# Floating bodies left traces that nothing read

**Left open** in [1952](1952-floating-bodies-are-told-by-their-sums.md). An independent check added a noisy truss that could turn about a pin, and an exact K + springs − ω²M that was refused.

| what went wrong | the trace that now counts |
|---|---|
| Cut digits times any factor had all their digits back | They are multiples of one unit, which Euclid's algorithm finds from neighbours' differences, for up to about eight digits |
| Eliminating a support's columns leaves a true sum in every row | Entries that nearly equal their mirror images show their noise |
| A line of another body passed for a support, and noise gave only 42% of the stiffness | Where no moving line has more than noise, a tenth is enough |
| Springs less masses have either sign, like noise | They are equal in a node's rows, or smooth along the matrix's own neighbours |
| Many sums of zero passed for exact numbers | Not beside many small ones of both signs |

**Both rates,** on fresh seeds: `FARSOLVE_FIRST_DRAW=91001 FARSOLVE_DRAWS=100 numeric_test --gtest_filter='*Numbers*'`. They include the families of 2301 and 2302.

| systems | wrong verdicts |
|---|---|
| that must be refused, in 196 families | **2 of 19,600 solved:** a body with every other row in float32, and a dam with a column of noise |
| sound, in 133 families | **20 of 13,300 refused:** 11 Markov chains of two or three decimals, and 9 penalties on numbers of four digits |

**No verdict serves errors without a trace.** Take −u″ + u = f with free ends, by linear elements with a lumped mass, on n nodes. Its matrix is K + h²/2·diag(K), where K is the floating chain.
A quadrature that makes K's diagonal too large by h²/2, which is 5·10⁻⁷ at n = 1,000, gives the same bits. One needs its x, and the other a refusal.
So to return no x for the second is to refuse the first, and with it every fine mesh, low frequency, regularised Laplacian and discounted chain.
More generally, each regular A is the floating A − diag(A·1) with a biased diagonal, so the only verdict with no such x refuses everything. We solve these, and the x is that of the numbers as given. `--entry-error` refuses them.

**What failed.** The first stretch of numbers that had a common unit gave twice the unit if it crossed a power of ten, so the stretches vote. Rows in powers of two passed for such multiples, and so did Hilbert's fractions.

**Tests.** `hidden_errors_test.cpp`. **Cost.** One to three wide passes for a very soft matrix that can translate. It was not timed.
