# Why a load took a second exact pass

**Problem.** At [the full size](4210-where-the-time-goes-from-coded-tiles.md), the one load case and 20 of the hundred's 50 batches took two exact passes. That cost the one about 7 s, and the hundred 19.

## What the 26 steps are

They are 12 iterations of a solve and a product, and two more solves for the estimate of the condition, which run beside the first iteration. The verdict's three columns ride in x's iterations: a load case, which has none, takes 12 too.
An iteration gains about 1.3 digits, and the copy serves for seven at a time. So there are three cycles of about four, five and three, with two near passes between them. **Nothing independent was left to join, and the number of steps is unchanged.**
Only a copy of more digits, or tighter factors, would shorten the chain. Both cost more bytes than they save.

## The cause

| guess | test | result |
|---|---|---|
| Near products are too coarse | 4 and 12 random loads on `dam` 24,000, with limits of 2⁻⁵³, 2⁻⁵⁷ and 2⁻⁸⁰ | **No.** All ended between 0.4 and 1.2 ε. And with exact passes alone, the hundred had ended at up to 5.4 ε |
| [The check](1492-the-middle-pass.md) comes too early | A transposed `valley` of 10,000, which ended at 15 ε, with the check at 1e-7 in place of 4e-6 | **No,** 15 ε again |
| The last cycle stops too soon | The same, with its residuals printed | **Yes.** It stopped at its floor, while one row was 71 times over its target. That row's terms were 3e-8 of x |

The floor is the copy's accuracy times the level of the check. It is there for targets that cannot be met. It is now a thousand times lower, and that case ends at 1.9 ε after three passes.
Of 24 systems at n = 3,000, the lower floor cost two one more solve, and changed nothing else.
It helps only if the copy is good in the faint row itself. Where the copy's error there follows the other rows' terms, a row at 1e-4 of x still takes a fourth pass.

The later check stays, since it lowers that floor too, and at most one step ran beside the pass. A row's target is now ε, and not 2 ε, which leaves more room under the 4 ε above which an x goes on.
**The full size has not been run with these.** That its misses had this cause is inferred: 18 of those 20 batches needed only one more step.

## Lighter passes

- **The check is coarse.** It multiplies a correction, which was 4e-7 of x for `valley` 6,000. So if no entry is over 2⁻¹⁵ of x's largest, leaves serve with 2¹⁵ times the error. Nothing is judged by that pass.
  At the peak a near pass over `valley` 105,000 took 8.9 s, and an exact one 7.3: in 96 random tiles no leaf states an error of 2⁻⁴⁴ or less, but 65% of the numbers have 2⁻³⁶ or less. `dam` 250,000 has 87% at 2⁻⁴⁴ or less.
  **No gain was measured.** At n = 15,000 the three passes took 1.4, 1.5 and 1.3 s, presumably since few leaves of so small a matrix have good factors.
- **The first pass of a load case takes x in single precision** if the copy has six digits. It did so only for batches of over four, and the hundred's have two. A reader now receives 400 MB for a hundred loads, where it was 500, by calculation.

The floor for a hundred stays 40 to 50 s ([4060](4060-a-hundred-load-cases-decode-once.md)).
