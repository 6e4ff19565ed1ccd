# One exact pass

**Problem.** At n = 250,000 three passes took 28 s of a solve of 125, and 22 s of a load case of 51 ([3700](3700-where-the-time-goes-at-the-full-size.md)). Each decoded all of A.
[3771](3771-one-decoding-a-round.md) had reckoned that two exact passes are the least: one gives x its last digits, and the gate must see the x that is returned. But the first need only be *good to rounding*, and a tile's own factors are.

## What the factors cost, and how near they are

64 random tiles of each matrix at n = 250,000 (105,000 if complex), on one busy EPYC core with the AVX2 kernels. Times are CPU-seconds for a GB of raw numbers.

| matrix | decoding | factors alone | numbers whose leaf states 2⁻³⁶ or less | more than that | no factors, mostly zeros |
|---|---|---|---|---|---|
| `dam` | 0.54 | 0.05 | 88% | 0.6% | 11% |
| `bridge` | 0.69 | 0.08 | 92% | 6% | 2% |
| `thin-walled` | 0.67 | 0.07 | 89% | 6% | 5% |
| `coil` | 0.82 | 0.09 | 92% | 8% | 0% |
| `penalty-ties` | 0.39 | 0.04 | 48% | 3% | 49% |
| `helmholtz` | 1.18 | 0.08 | 99.6% | 0.4% | 0% |
| `valley` | 1.05 | 0.08 | 70% | 9% | 20% |

```sh needs=time
build/bin/codec_tiles dam dam.tiles --n 250000 --tiles 64
build/bin/codec_bench dam.tiles --kernels avx2
```

**The residuals' widths cannot tell the error.** Up to 4% of the numbers lie in leaves with a few stray entries that are wrong in their first digit. Those cost the stream a few bytes, and a whole bad row costs a tenth of a bit a number.
So the encoder measures each leaf's worst error, and states it in one byte. That is 1% of a profile of coding and decoding. Nobody checks the claim: the scales that it refers to are the sender's too, so a check would prove little, and nothing but time rests on it.

## Which leaves serve

**Wrong guess: that a small relative error is enough.** With leaves of 2⁻⁴⁰ or better, a random product of `dam` 12,000 was off by 0.1 ε of its terms, and one of `dam` 24,000 by 8,176 ε.
Our reading is that some leaves have zeros among entries of other units. The error at such a zero follows the row's and the column's scales, and no entry. So a leaf's error is also weighed in the solver's scales: its worst row, against a vector of ones. That brought it to 0.02 ε.

One load case with a random b on `dam` 24,000. The error is componentwise, in the first exact pass:

| the limit | share of a strip that is decoded | error, in ε |
|---|---|---|
| 2⁻⁴³ | 34% | 149 |
| 2⁻⁴⁵ | 39% | 80 |
| 2⁻⁴⁷ | 40% | 10 |
| 2⁻⁴⁹ | 41% | 2.4 |
| 2⁻⁵⁰ | 41% | 1.8 |
| 2⁻⁵² | 51% | 1.6 |
| all exact | 100% | 1.3 |

So a few leaves do all the harm. We first chose 2⁻⁵¹. Then a random load on `dam` 16,000 ended at 7.0 ε, which the gate tolerates, where exact passes gave 0.8. With 2⁻⁵³ it is 0.7.
The rule does not know x, so that can recur. An x that near passes leave above 4 ε therefore takes a further, exact step. With both changes `contact-springs` and `penalty-ties` end at 1.8 and 1.7 ε.

**Small matrices gain little.** The leaves that must be decoded lie near the diagonal, and have the highest ranks. At n = 24,000 that load case took 12 CPU-seconds against 14, and at 16,000 a near pass takes as long as an exact one. The share should fall about as 1/n. We did not measure it at the full size.

## Which pass is exact

| | what became of it |
|---|---|
| Near passes until x has arrived, and then the gate | One pass more than before. It remains for when the guess below is "not yet" |
| **Exact once a step is likely to be the last:** if it gains as much as the one before, or was checked on its way | Chosen. A wrong guess costs an exact pass, and all later ones are exact |
| The factors in place of the fine copy | Not built. Twenty products would each go to all readers, and a hundred load cases would send each reader 200 MB a product |
| Keeping decoded factors in memory | Not built. For `dam` it would save 0.1 s a pass on a worker with 2 GB, for about 350 MB |

The absolute sums of a near pass are guessed from the leaves' scales. They only steer.

## What may rest on a near pass

No x does: the search asserts that the gate has measured it exactly. But the probe and the condition estimate do, and false factors could make a singular matrix look held.
So one random vector rides on the first pass of each kind. Unless the two products agree to rounding, or far closer than the condition could matter, the search begins again with exact passes. So it does after any proof of singularity.
A sender who knows the seed can still fool its own verdict, as it always could by its matrix.

The first tests with false products found two flaws. A right-hand side that near products had misled kept their small errors in its history, so it seemed to have stalled: it now begins again. And a search that failed before any exact pass was believed: it now makes one.

## Checked

Four workers, coded, with a fine copy, n = 6,000 or 8,000, one run each. Errors are componentwise, in ε. These runs had the limit 2⁻⁵¹, and took any error up to 8 ε.

| | exact passes, before | now | error, before | now |
|---|---|---|---|---|
| `dam`, `bridge`, `thin-walled`, `hollow-section`, `slit`, `coil`, `layers`, `footings`, `raft`, `conductors`, `helmholtz`, `valley`, `antennas` | 2 or 3 | **1** | 0.5 to 2.7 | 0.5 to 2.4 |
| `penalty-supports` | 5 | 1 | 8.0 | 8.0 |
| `bearing` | 7 | 4 | 7.8 | 7.4 |
| `penalty-ties` | 8 | 5 | 4.7 | 7.9 |
| `unmatched-ties` | 7 | 3 | 1.5 | 1.6 |
| `contact-springs` | 7 | 4 | 1.8 | 5.4 |
| `unsupported-balanced`, singular | 7 | **11** | | |
| `unsupported-noisy`, singular | 21, and a dense attempt | 23 | | |

For four of the first row, the log gave no split, and the count is inferred from the total. All verdicts were the same, and the condition estimates within 6%.
**A singular matrix costs more,** by the repeated search. Measuring only the null vector again would mend that.

## At the full size

One run of `dam` 250,000 on 222 workers with pauses, at 5664b7c5, which had the limit 2⁻⁵¹. A reader's median task took 1.3 and 1.5 s in the two near passes, and 4.4 s in the exact one. But each near pass ended only after 5 s, with its slowest reader.
**And there was a second exact pass,** of 6.5 s, after one or two more steps. We did not trace why. Two causes would fit, and both were mended blind:

- The near products were a few times too coarse, as on `dam` 16,000 above.
- Their guessed terms were too large in rows that meet leaves with zeros, so the iteration stopped early. A leaf's guess is now at most twice its signed sum.
