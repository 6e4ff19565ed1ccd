# Three holes that the fixes of 0411, 0420 and 0421 had opened

**A few full disks stopped every upload.** Seeds 883 and 2728 of the simulation waited for ever, with "the job needs 0.00 GB".
[0421](0421-load-cases-claim-room.md) asked for room on each worker but the fullest eighth. A put does without up to a minority, by
using a fatter code on the rest, so the claim was stricter than the thing it stood for. In 2728 one full disk was enough.

- *A larger fraction.* With half, the share of the others is too small by up to a factor of four, and x would again not fit.
- **Ask the planner.** Take the share with all workers, pass over those that lack it, take the larger share of the rest, and so on, until it stands still
  or the planner finds too few workers. There is no constant left to tune.

**A retry waited for three days.** In seed 31 of the ordeals, the coordinator's clock was set back by 272,040 s while a job was set aside.
The cluster follows that clock ([0141](0141-clock-skew.md)), and `retry_at_s` was the first wait to rest on it. A timer in the coordinator would start again at each
takeover, of which such a job causes many. So a retry is also due once more time is left than twice its backoff, which only a step of the clock can cause.

**A spilled x had no checksum.** [0420](0420-batches-that-fit.md) pages b and x to the coordinator's disk. A bit that flips there, in x after the gate or in
b before it, would have been published, and promise 2 holds under any fault. Digests of blocks do not work, since a batch changes a few numbers of every block. So one sum
of hashes of (number, place) follows each batch, and is compared with the very bytes that were stored. It is also compared before a job fails. On a mismatch, b is read again.

Seeds 408 and 1134 were both [0480](0480-zeros-only-where-an-equation-needs-them.md): 1134 fails just before that commit, and passes at it.
