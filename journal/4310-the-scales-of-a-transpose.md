# The scales of a transpose ended an epoch, and held up refinement

**Problem.** At [the peak's third run](4460-the-peak-again.md), two jobs that came by columns waited between their root and their first solve: one for 34 s, the other for 71 s.
The second then lost its epoch to "it should hold that every part is read once", and waited another 57 s in the next.

## What the wait is

A transposed system is judged in the scales that Aᵀ would have if it were stored as it stands. Those take two passes over A: one for the columns' largest entries, and one for the rows once the columns are scaled.
The surveys on arrival scale the rows first, so they cannot give them. The first pass is added up along a tree, and is not hedged. In the job of 105,000, the median of its "equilibration" requests took 3.5 s and the slowest 70, counting those of the ordering.

We first took the second wait for a result that had not been kept. A coordinator does keep these scales across epochs, but that pass had failed.

## The failure

A worker read the parts of its plan, and those that the request named for it. The coordinator named a part unless it went to its **first reader**, which it took to be the planned one.
The two differ once a part has been sent again to another worker, as two had been in that job. Nobody read those. They also differ once a slow or late reader has changed places with its twin, but then the planned one still read the part.

**Now the request names every part that goes to another worker than the planned one, and the planned one leaves it out.** The check that caught this stays. No x could have been wrong by it.

`PartsThatHaveComeBackCountOnceInTheScalesOfATranspose` crashes the only holder of some parts, and sends them again. Without the mend its epoch ends, if the crash comes while it orders or compresses.

## The wait

**The two passes now begin with the LU of the root,** in which most workers are idle. They are the same passes, so the scales and the verdict are the same.

| job | the root's LU | the passes | wait after the root, if neither slows the other |
|---|---|---|---|
| complex 60,000 | 29 s | 34 s | 5 s |
| complex 105,000 | 53 s | 57 s | 4 s |

The last column is calculated. **The gain was not measured at the full size,** and the passes' few seconds of work on each core will delay the LU a little. The simulation shows only that they run during the LU, and that a reader's crash then ends no epoch.

A job that has its factors already finds the scales when it refines, as before. So does one that was compressed from samples of a model, since nothing has yet looked for flaws in all of its entries.

## Not done

| what | why |
|---|---|
| Beginning with the skeleton rounds | It would hide those last seconds, but the readers are dealt anew when the root begins |
| Hedging the first pass | It needs new messages, like those of the [ordering's scales](4300-the-twins-were-not-in-the-epoch.md) |
| The columns' sizes from the survey on arrival | It would remove the first pass, but every upload would pay for it |
| Keeping the scales for another coordinator | They are only in the coordinator's memory |
