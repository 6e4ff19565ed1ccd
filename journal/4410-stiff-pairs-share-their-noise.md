# The two ends of a stiff spring share its noise

**Problem.** An independent check of [4400](4400-neighbours-and-coordinates-in-any-order.md) drew a floating network of stiff pairs, with symmetric noise off the diagonal only. It got an x with no warning in 10 of 12 draws, where it had been 5 of 12.

**Cause.** The noise of a stiff spring is most of the sum of both its rows, so the two sums are alike. Each sampled column gave that pair and one other. So half of the pairs were alike, and the noise passed for a smooth field. The rule before 4400 had the same flaw, but asked for three in four.

**Decision.** The rows with a column's two largest entries are not compared. The first is compared with the third and the fourth. One entry's noise can make only its own two rows alike, and a field is smooth beyond the nearest. No threshold changed.

We drew 12 floating networks of 60 to 474 unknowns for each of two bandwidths and three stiffnesses, with noise of 1e-7, and ran `solve --here`.

| draws that get an x, of 72 | before 4400 | with 4400 | now |
|---|---|---|---|
| pairs, numbered at random | 42 | 53 | 0 |
| pairs on two thirds of the unknowns | 9 | 27 | 0 |
| pairs with consecutive numbers | 47 | 52 | **22** |
| stiff triples, or groups of six | 0 | 0 | 0 |

No draw gets an x that was refused before 4400. `contact-springs` at n = 2,400, with rows and columns shuffled independently, was solved in all eight of ten fresh draws that reach this rule: 18 to 31 of 28 to 48 pairs were alike, where 13 to 18 suffice.
At n = 600, no example reaches the rule, in order or shuffled (one draw each).

**Left.** If a very stiff pair has consecutive numbers, the sums may never be taken for noise at all: three traced draws did not reach this rule. By reading, their signs change half as often as chance would have it, which is the limit for a field. That is the first row of the [known issues](../docs/known-issues.md).

## A model of data format 3 still has no digest

[3500](3500-a-load-case-on-other-processors.md) refuses a load case unless the first solve's digest is reproduced. Format 3 stored none, so a model whose rows have changed has the same record as one whose rows have not. A refusal would end the load cases of both.

The old x and b are the only witnesses. Putting them through the gate against today's rows needs a new stage before the first load case, shows nothing once that job is deleted, and misses a change where the old x is zero. We did not build it.
