# Stray parts are erased only after the acknowledgement

Found by the review of 0cc5034.

**How it showed.** A worker paused just after a commit. The id came free, and the parts that this commit had passed over were submitted and acknowledged.
The worker woke and erased them everywhere.

**Cause.** The commit queued its strays for erasure at once. An erasure can arrive at any later time, and a provisional job's binding can be undone.

**Fix.** The worker waits until the job with this input is acknowledged and its record is in the store. From then on the id names that input for good, so no delay can matter.
If the id comes free first, nothing is erased.

**The other callers.**

| | |
|---|---|
| A snapshot that is superseded | The newer one has its parity and is of a committed step, which no later history takes back |
| The collector | It acts on a confirmed read of the job table, and only if the bucket has not been written or counted since. An ending counts once it is on record |
| Staged pieces | A worker that had read that no upload needs them could drop those of a later upload under the id. They are now kept by [generation](0612-a-commit-says-which-numbers-it-means.md) |
| Pieces that are in a part | They go once the part is stored and declared. If it is lost, the commit names the gap |

**Tests.** `StraysOfAProvisionalJob` in `stray_blocks_test.cpp`. The simulation missed it because its matrices have fewer than a hundred parts, so all strays leave in the first message, and
because whoever took a freed id there sent the same A again.

**Cost.** Strays keep their disk space until the acknowledgement, and until the matrix is dropped if that worker stops first.

**An independent attack** read every caller that erases or drops, and ran the case again. It found nothing.
