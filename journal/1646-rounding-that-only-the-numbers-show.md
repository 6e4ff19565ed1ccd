# Rounding that only the numbers show

**Problem.** A floating body that went through float32, or was written with three decimals, is held by its own rounding. [1360](1360-the-rounding-of-text.md) judged only the form of the file.
The design's rule, with an explicit inverse, solves 50 of 50 such bodies in either form, each with an arbitrary rigid motion.

**The obvious fix fails.** Taking the digits for the entries' error, that rule refuses 48 of 50 random matrices with two decimals, which their users mean exactly.

**The decision.** The digits count for one question only. A body is refused if all of these hold:

1. A few motions are 20 times softer than all others. One alone must be a translation, or 10,000 times softer, since a random matrix has a gap of g with a chance of about 1/g.
2. Most numbers in the columns that those motions move fill one short format, decimal or binary. Integers, and short numbers beside a penalty, do not.
3. Those columns do not all have one sum, as exact springs have.
4. Rounding to that format can account for the softest motion's stiffness.

A worker looks at eight numbers of each part. Only if they are short does the verdict spend three solves on the motions, and only if those stand apart, a pass that fetches 24 columns. So it serves every client and format, and numbers with all their digits take the path that they took.

Orders of 5 to 199, by both methods, plain and transposed, with `FARSOLVE_DRAWS=1000 numeric_test --gtest_filter='*Numbers*'`:

| systems | wrong verdicts |
|---|---|
| floating bodies and nets of springs, through float32, with 4 to 12 digits, or with 4 or 8 decimals | 0 of 18,000 solved |
| nets with 2 or 3 decimals | 0 of 4,000 solved |
| boundary-element bodies with 3 decimals | **10 of 2,000 solved** |
| held bodies and penalties, rounded | 1 of 12,000 refused: a bridge with four digits |
| short random matrices, exact springs that are held by one last digit, Hilbert's | 3 of 13,000 refused, all random |

Half of those seeds had shown two defects before. A largest entry that ended in a zero hid the fixed decimals, in 4% of the bodies with eight. And coarse rounding spreads six motions out, so that no two neighbours are 20 apart.

**What is left.** Rounding that is nearly as stiff as the body itself leaves no gap: three decimals erase the far field of a large model, and the file then holds a sound matrix of something else. Arithmetic after the rounding gives the numbers all their digits back. A model's entries are not looked at.
Those still need `--entry-error`. So does an exact system that is refused, as its message says.
