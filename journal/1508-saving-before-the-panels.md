# Saving before the panels

**Problem.** A low-rank job saved nothing before its first panels, so on few workers a fault could cost over `max_lost_work_s`. `lost_work_s` was a share of all the time ever spent in loading.
And the rounds judged their memory only once. [1395](1395-an-independent-check-of-the-new-solve.md) found all three.

| option | |
|---|---|
| always save the strips | 12 GB and its parity at the full size, on the path of a job that is over in a minute |
| more twins | a minority can take any few |
| **save once the attempt has worked for a third of the budget** | costs the usual job nothing |

From then on the coordinator looks twenty times in a budget, and has the order, each new strip and each task's outcome put into the store. A strip is saved with its fine tiles, or refinement would wait while they are made again.
Links are not saved. They follow from the outcomes, so a new coordinator derives the same ones, and an outcome is used only under the digest of its level's link. A piece that cannot be read is made again.

**The figure.** The record has the seconds that went into the order, the strips and the outcomes that exist, and their counts. A fault takes out the share that neither a worker nor the store has, and reports that.

**Still not saved:** an ordering that has not ended, and the merging of one level into the next.

**Memory.** A host now takes in at most a sixteenth of its memory at a time for each level, and asks for room before each row and column. A shortage ends the attempt as any other does. At the full size a host's inputs are far under that bound.
No test starves the rounds midway.

**Evidence,** all from the simulated world. A job that had compressed for over four budgets lost its coordinator and two more of eight workers, with no twins. It read its strips back, and reported less than a budget.
The usual simulations have budgets of 0.2 to 6 s in some seeds, and so restore strips under the auditors' eyes. None of the 110 seeds that we looked at restored an outcome; one directed test does.
