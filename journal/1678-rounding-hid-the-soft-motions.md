# Rounding, not rough factors, lost the attempts of soft models

**Problem.** Slender models and regions of unlike stiffness lost attempts, and which ones changed with the seed ([1385](1385-an-independent-check-of-the-low-rank-solve.md)).
We wrote six new families. `bearing`, steel plates on rubber with a condition of 10⁷ to 10⁸, failed with rounds on four of seven seeds at n = 10,000.

**What showed the cause.** A column either gained eight digits in a dozen steps, or crept from 0.1 to 0.3 digits in fifty, like an average of noise.
A load that excites a soft motion has a solution 10⁷ times as large. In single precision, its rounding leaves a residual as large as the load, and each solve leaves another.

| tried | result |
|---|---|
| 60 or 100 steps for a digit | nothing |
| iterating on the stored matrix | nothing, so the copy was not to blame |
| 32 bits for the tiles | nothing |
| a shift of the diagonal by 1e-5 | four of four failures were solved. **That was chance:** of seven seeds it solved two, against three without it |
| U⁻¹ and L⁻¹ in place of a block's inverse | three of six. With the cure below it changed nothing, and was deleted |
| adding the residual to the image that a standing column goes on from | none of two |
| deflation alone | two of six |
| **both of the last two** | all six, and three more that we ran afterwards |

**Deflation.** After three steps that gain nothing, a group of columns remembers each solution that is over 10⁴ times its load, with that load.
A later solution shows how much of those it holds. The same shares of their loads are taken from its load, and the rest is solved again. That solution is small, and so is its rounding.
The soft motions are among the directions already. Such a job makes two solves a step, and no other job pays anything.

The patience for a digit is now 12 steps and one more for each thousand unknowns, from 16 to 48. The first digit of `bearing` took up to 16.

## The share

Four new seeds of each family, n = 7,331 to 8,324, on four local workers with `skeleton_from_n=1000`, `sketch_from_n=4000` and `fine_copy=3`. No componentwise error was over 2e-15, checked without the service.

| | first attempt | second | dense |
|---|---|---|---|
| `coil`, `shell-roof`, `pile` | 12 | | |
| `i-beam` | 3 | 1 | |
| `bearing`, on which the cure was made | 4 | | |
| `unmatched-ties` | | | 4 |

So 20 of 24 stayed compressed. The `i-beam` failed alike under four ids, and not in the sequential reference. We did not find out why.

**Unmatched penalties still go dense,** also with tiles of 3e-5 and a hundred steps. Their cure adds to each master's row those of its slaves, with exact weights. Those rows lie in other strips, and have more spikes than the twenty entries that we keep.
Factors with a softer penalty would serve, but an entry does not say how much of it is the penalty.

**A matrix that does not compress** began its dense attempt at most 0.2 s after leaving the queue, in three solves of `random` 10,000 that took 8 to 9 s on an overloaded machine. No low-rank attempt came first.
Whole solves there were too noisy to compare with `--method dense`, whose one run took 6.6 s.
