# Two misjudgements that came from trusting a position or a word

## A shuffled model was refused as rounded

**Problem.** `contact-springs` at n = 2,400 is solved as generated, and with rows and columns shuffled alike. Shuffled independently, five draws of five were refused as rounded by 4e-6 to 4e-4.

**Cause.** The springs make each row's size huge, so its true sum, which comes from the clamped face, is a tiny share of it, with either sign. That is what noise in a floating body looks like.
Two things tell them apart, and both took row i for the equation of unknown i: which rows take part in the weakest motion, and whether a row's sum is like that of the row with its largest entry's number.
We first blamed the columns' sizes, which are also borrowed from the rows. A trace showed the rows' noise alone.

**Decision.** Two rows are neighbours if they have the largest entries of one column, among the rows in doubt. The 32 columns that the verdict fetches anyway give up to 64 such pairs, in any order of either side.
Sums of noise are alike within 30% about once in seven pairs. Four deviations more than that is smoothness, and no noise. It replaces the old test, and can only clear a system: it is no new guess at rounding.

| | before | now |
|---|---|---|
| `contact-springs`, shuffled independently, refused | 5 of 5 | 0 of 10; 18 to 27 of 30 to 44 pairs were alike, where 14 to 17 suffice |
| twelve other hard families, two draws each, three orders | not run | all solved |
| spoiled systems that get an x, on draws 1001 to 1060 | 7 of 9,660 | 7 of 9,660 |
| sound systems refused, on the same | 5 of 4,260 | 5 of 4,260 |

The last two are `FARSOLVE_DRAWS=60 numeric_test` on the tests of cut, mixed, shortened and exact numbers, and of those with all their digits.
A left singular vector would say which rows move without any pairing. We left that: it costs a solve, comes from the factors, and so could differ between the methods.

## Coordinates under other headings

[3850](3850-an-independent-check-found-three-misreadings.md) refused a list of whole words, so `xcoord`, `Points:0` and `COORD.COOR1` were solved as loads.
A heading is now split at capitals and digits too, and an axis may be glued to a word for a place. `position 1, position 2` with no other column is a moving load, and is read.

A list of words never ends, so the numbers now speak too. A coordinate stands on a line for each of its node's unknowns, and a load differs between them. A column whose runs of equal values all have a common length of 2 to 6, beside one that has none, is a refusal that names `columns=`.

We considered refusing any heading with a unit of length, but `ux [m]` is a prescribed displacement. **Still read as loads:** coordinates of a model with one unknown a node, under no heading or an unknown word. They are the numbers of a linear load.
