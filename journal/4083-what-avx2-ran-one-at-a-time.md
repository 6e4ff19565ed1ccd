# What AVX2 ran one number at a time

**The problem.** With no cap, the upload at the full size is limited by eight Zen 3 cores, at 4.0 CPU-s for a GB with the generator ([3700](3700-where-the-time-goes-at-the-full-size.md)). The aim was 2.2. All tuning so far had been on AVX-512.

**Method.** `sender_bench dam --gb 14` under `perf`, on four cores of a machine with a load over 100, in a copy of the program that does not see AVX-512. Its CPU time varies by 20% from run to run, so each function is given as a multiple of the prediction's kernel, which did not change. That is a tenth of the whole.

| change | before | after |
|---|---|---|
| The generator chooses between two influences by their bits. With a branch, runs that have supports were not vectorized | 0.98 | 0.60 |
| Dealing a row stores two numbers at once | 0.91 | 0.57 |
| Factors are rounded by two additions, since AVX2 converts no double to a 64-bit integer | 0.25 | 0.06 |
| The unary code takes 16 symbols to a store, and not 4 | 0.35 | 0.23 |
| The search for a pivot has four maxima under way | 0.19 | 0.09 |
| So has the sum for a row's scale | 0.19 | 0.10 |

Together that is 12% of the sender. The runs took 2.7 (of 30 GB) and 3.1 CPU-s for a GB before, and 2.5 and 2.4 after, without TLS or the slabs' SHA-256. **The aim was not reached**, and nothing was measured on a Zen 3.

## What is left

| share | | floor |
|---|---|---|
| 16% | five sums: two of the line, two of the tile, and the fingerprint | Sharing the split of a number between two sums would take 29 operations for 38 (counted, not built). None can go: the line's are the check of the reordering, and the tile's name the slab |
| 20% | the prediction and the cross approximation | near the cores' rate of multiply-adds, at a rank of about 55 (calculated) |
| 12% | the generator | none for a file |
| 7% | dealing | the writing of A to memory |

No other function has over 5%. A lower rank would not pay: a term gains about 0.8 bits, so half the rank would save a tenth of the time for three times the bytes (calculated).
