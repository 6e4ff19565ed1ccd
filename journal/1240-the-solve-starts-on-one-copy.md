# The solve starts on one copy

**Replaced in part:** [3810](3810-classes-of-traffic.md) removes the second copy's wait for an idle worker.

**The problem.** A part was answered once it was at two sites. So every byte crossed a link before the solve could start, and with the rows spread evenly, most crossed two.
Yet nothing is promised before the acknowledgement, and a sender that stays can send a part again. [docs/store.md](../docs/design.md#the-upload) has the design.

**The invariants.** `control/jobs/provisional.hpp` and `store/repair/copy_sender.hpp` state them, and the simulation's auditor looks at the disks at every acknowledgement.

1. Nothing counts on a second copy having been sent. The acknowledgement takes an inventory, and asserts that no part is at one site only.
2. No client sees an ending, or an acknowledgement, that is not on the workers' disks.
3. An ending binds the id for good, acknowledged or not.

| question | chosen | the other way, and why not |
|---|---|---|
| who sends the second copy | the home, from its disk | the client, twice. Its link is the scarce one |
| what it remembers | nothing on disk. A repair scanner reminds a holder that has restarted | a list on disk: a second fsync for each part, for what an inventory tells anyway |
| when | if neither end has a job or busy cores, in the links' background class; at full speed once the acknowledgement waits | always, at low priority. The class orders bytes on a link, but not the cores that encrypt and check them |
| a copy that is slow | stays on its way. A receiver that lags turns further offers away | a substitute, as in a put. On a slow link all are slow, and substitutes add to that |
| an ending before the acknowledgement | goes on record as provisional, and the acknowledgement gets a second record | one record, as before. A recovery took every recorded ending for acknowledged, which is why a pin had to wait ([1020](1020-one-record-for-each-matrix.md)) |
| a lost only copy | the job keeps its workers and factors for 15 s, and names the parts | pausing at once. That needed three failed epochs and 10 s, and gave up the job's place |
| how senders hear of it | a request that waits for news of the job | polling. Its interval added to every crash |
| a load case | still gets two copies at its commit | nobody would send its matrix again |

**The commit.** The roll call, the inventory and the look for marks now go side by side. If the commit names its digests, a worker that is paused is not waited for: its parts are taken on trust,
since the job asks for whatever turns out to be missing. The manifest gets two copies instead of parity. In virtual time, a commit with a paused holder takes under 1 s, parts are asked for within 2 s of a crash,
and the job goes on within 1 s of their arrival.

**Measured on 256 machines** (n = 250,000, all of them sending, one run each):

| | last byte | queued | first epoch | answered | acknowledged |
|---|---|---|---|---|---|
| calm | 36 s | 39 s | 44 s | 115 s | 162 s |
| with pauses and a crash | 34 s | 43 s | 49 s | 173 s | 220 s |

So the aim of one second from the last byte to the first pass is missed. A commit without digests must hear every worker, since only the disks say what the run has sent, and b still gets its parity there.
By reading, most of the time before the first epoch is the sample's. The crash cost 17 s: 4 to the next fence, 9 for its 79 parts, and 3 to compress them.
The median machine had sent its second copies 18 s after the answer, and four slow receivers took the rest of the 47 s. That is why a receiver now turns offers away; its gain is not measured.
