# The guesses that were not needless

**The problem.** [The simpler verdict](3100-what-every-entry-shows-counts.md) gave an x to bodies that had been refused: with noise, with cut digits in other units, with rounding in some rows, or in three digits.
Most got a warning, and their tests had been relaxed to accept one. But the x was arbitrary all the same.

**The decision.** Restore the tests first, and then the least evidence that passes them.
- *The columns' sums,* beside the rows'. Only lines that move in the weakest motion must look like noise.
- *A line's own digits,* also behind a factor. Its sum is an error if it is under the sum of its entries' units. Equal sums, or typed numbers that leak with one sign, prove the matrix exact.
- *One solve* tells whether such sums matter: A·1 is all of them, so A⁻¹ of some is their part in holding a translation. A tenth is a refusal. This replaces the 14 soft motions and their gaps.
- *Mirror images.* Their noise, or that one is a print of the other, serves a body that can only turn.
- *Loads* in fixed decimals behind a factor, unless they follow a polynomial; and loads of which half or more are short.

The lines are 32 evenly spread ones and the four with the largest sums. Fetching them takes two passes. Those are spent only if the first pass has shown short numbers or noise, or if x needs more than seven digits (six, up to n = 400).

Halves and quarters now count as whole numbers. A matrix of entries like 123.5 had been refused as a print of four digits.

**Measured** with the draws of `bench/verdict_rates.py`, seed 4242 and 12 rounds, which were run once, on the final code. Seed 7 was used for tuning.

| | systems | e786603f | now |
|---|---|---|---|
| spoiled, and got an x | 529 | 168 | 70 |
| of those, with no warning | | 144 | 6 |
| noise that got an x | 72 | 29 | 18 |
| cut digits that got an x | 82 | 33 | 4 |
| a few exact rows, and got an x | 69 | 21 | 2 |
| prints in other units that got an x | 74 | 44 | 24 |
| float32 in other units that got an x | 63 | 17 | 17 |
| plain prints and float32 that got an x | 130 | 19 | 0 |
| spoiled loads that got an x | 39 | 5 | 5 |
| exact, and refused | 240 | 1, a frame | 6, all beams with round data |
| rounded so that x moves by under 1%, and refused | 309 | 7 | 24 |

Of the 361 that e786603f refused, two now get an x with a warning: frames of equal members with 15 and 25 different numbers.
Every new refusal of a sound system comes from the rule that what all entries show is their error, and none from the evidence above.

**The main job.** `dam` stays clear of all this. Skeel's magnification is from an explicit inverse.

| n | 750 | 1,500 | 3,000 | 6,000 | 12,000 |
|---|---|---|---|---|---|
| Skeel's magnification | 75 | 92 | 157 | 165 | |
| digits needed, by the verdict's norms | 6 | 6 | 6 | 6 | 7 |
| estimated error of x, in 10⁻¹² | 0.38 | 0.86 | 1.7 | 3.7 | 7.9 |

The norms' bound grows like n, so at 250,000 it will ask for eight digits, and two solves will sharpen it. They take no pass.
The true figure grows like n^0.4. Even if it grew like n it would be 7,000, or six digits, and a warning takes 100,000. A tenth of its rows' sums are half their size or more, so they never look like noise.
This is a calculation: nothing over 12,000 was run.

**What failed.**
- *Restoring the old files* was not tried: they drew their lines at random, and cost the main job three solves.
- *Letting a quarter of the sums be true ones* refused `contact-springs`, by its columns. Asking only of the lines that move, with four exceptions, solves it.
- *One plain solve* for the sums' part missed bodies with rough factors, which hold them by their own errors. It is now refined.
- *Judging each side by itself* refused Markov chains, whose columns sum to small numbers of either sign. Their rows prove them exact.
- *Fetching lines for seven digits up to n = 1,000* cost `thin-walled` two passes.
- *Counting a mirrored print at a tenth of the motion* caught one more beam, and refused soundly held nets.

**What it costs.** About 400 lines. A system that gets a warning takes two more passes, once for each set of factors.
With 30 draws of the unit tests in place of six, three sound kinds were each refused once: a cantilever with round data, a bridge in seven cut digits, and a full net on weak springs in five decimals.
