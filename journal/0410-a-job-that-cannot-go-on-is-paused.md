# A job that cannot go on is paused, and stays queued underneath

**Problem.** The coordinator retried every error. On 16 local workers we wiped 12 under a running job of n = 3,000. It began 39 epochs in two
minutes, each ending in "block 34 is not in the store", and stayed `running`. `solve` with the same id sent nothing, since the job "had been acknowledged", and timed out.

**Telling errors apart.** The first idea was to go by the error's code. But a block whose workers are down is `unavailable`, like every lost connection, and
a tile that a peer has dropped is `not_found`, like a lost block. So after three failed epochs that got no further, the coordinator *asks the store* what
it can read of A and b. That also gives the list of parts for the user, and does not depend on how the job is solved. Asking after every failure would
add a survey, up to a failure timeout long, to ordinary recoveries. Codes decide only the rest: anything but `unavailable` and `fenced` that lasts a minute sets the job aside.

**A field, not a state.** A new value of `JobState` looked natural. But `has_ended()` is true of any value that it does not know, so during an upgrade
an older worker would have taken a paused job for an ended one. A paused job is `QUEUED` with a `pause`. Retention, quotas, disk claims and the records for
a disaster needed no new case, and the queue skips it in one line. An older coordinator would merely run it.

**Sending it again** is the ordinary upload. The plan says `takes_parts`, each part is checked against the manifest, and the commit protects the input as an
acknowledgement does. Two things that we had not thought of at first:
- A user may send the data in the seconds *before* the job is paused, be told that all is well, and then wait for ever. So a repeated submission looks for the input itself.
  It only opens the job for parts. Letting it pause the job would let one cut-off worker drop a healthy job's tiles.
- With every disk lost the manifest is gone too. Parts are then taken unchecked, and the job's digest decides at the commit.

**Stalls.** Steps alone are no measure: a replay at full size can stay at one step for 19 minutes, and so can a refinement. Within an epoch, any change of the step, the
arithmetic or the count of triangular solves is progress. Across epochs only a new maximum is. Loading shows none of these, so the limit doubles with each stall in a row.

**A wrong guess.** Our first tests used n = 96, wiped 12 of 16 workers, and the job was solved all the same: any one worker can rebuild a block of under 4 KiB.
The simulation's systems are that small too, which is why it loses every disk to reach this path.
