# Sound systems that the tests had dropped

A review of the tests found that [3100](3100-what-every-entry-shows-counts.md) had removed sound systems from them. They are back: each must be solved, or refused with the advice `--entry-error 0`, and then solved with it.

| six draws of | refused without the option |
|---|---|
| `dam`, `bridge` and `thin-walled` in four digits | 0, 4 and 6 |
| a random matrix in float32, two and three decimals | 0, 2 and 1 |
| a load that is a column, at a condition of 10⁸ in nine decimals | 6 |
| a beam in seven digits that move x by under 5% | 5 |

No rule was changed for them. Errors of the size of their last digits can change x by a tenth at worst, which is what the promise refuses. Exact springs in hundredths, which had also been dropped, are [solved again](4657-exact-rates-were-taken-for-a-print.md).

One load in six digits had been changed from 5·10⁵ to 5·10⁶, so that it was still refused. At 5·10⁵ its numbers are exactly those of the whole loads that the same test requires to be solved. It is back, and must get a warning.
