# A lighter middle pass

**Problem.** With a copy of six digits, a load takes three exact passes, and each waits for the slowest of all workers. The second cannot be the gate, yet it carried all of x, formed |A||x|, and stopped the iteration.

**What the passes before the gate are for.** They only supply (A − F)·x, for the copy F. That is about 10⁻⁷ of the terms, so between them they need x to nine or ten digits, not to fourteen.

| option | |
|---|---|
| stop after two passes | After the first, `dam`'s worst row is at 10⁻⁷ to 10⁻⁵, so we expect about 10⁻¹⁴ after the second. That passes the gate, but is not all that FP64 can give |
| bound the last correction's effect, and make no third pass | The x that is returned would never have met A |
| a copy of nine digits | It doubles the bytes of every compression |
| send only corrections, and have the readers keep x | A reader that stands in for another has not seen the earlier ones |
| **multiply the second correction early** | chosen |

Once the second cycle has gained three to five digits, the correction so far is rounded to FP32 and sent out for its signed sums alone. The cycle goes on beside that pass, as far as the copy's digits reach.
The exact product then replaces the copy's, and a short last cycle ends the correction. Nothing is judged by that pass, and the gate is as it was.

It is used when the first pass foretells that a second correction would fall short. With ties it is not used, since they would magnify the rounding.

**Gains.** The pass has half the bytes and two thirds of the arithmetic, by calculation. **We had expected three steps to run beside it, and hardly any do.**

| error aimed at | steps beside the pass, on 256 machines | batches that needed a fourth pass |
|---|---|---|
| ε/8, from two digits on | one or two, slowed by the scan | 10 of 50 there; 1 of 8 on one machine |
| ε/32 | none, for one load case | not run with many |
| **ε/256, from four digits on** | not run | none of 7 at n = 11,000 |

We suppose that the soft motions of a correction lag behind its residual. A miss costs all columns a pass, so the wide margin stays.

**One load case on 256 machines is no quicker:** it refined for 11.5 s with ε/32, against 12.1 and 9.8 before, each on other machines, and the client had x after 19.7 s. Twelve steps took 5.5 s, and the passes 2.4, 1.7 and 1.5.
Each pass still waits for the slowest machines, and the first also for rows that have left the page cache.

**The verdict.** The check against 113 bits had used only a copy of nine digits, and so had the simulation. Both now have one of six as well.
Seeds 1,000,001 to 1,040,000 gave 114,915 answers, of which none was over 1.3% off, or over its estimate.
