# Solving before the acknowledgement

**Problem.** On 64 one-core machines a `dam` of 64,000 uploaded in 35 to 56 s and was solved in 23. Of the three matrices that an upload sends, two are
parity, for data that is needed for another half minute. [The store's page](../docs/design.md#the-upload) has the rule that we now follow.
These are the choices behind it. They were reasoned, not measured.

| question | chosen | instead of |
|---|---|---|
| What is a job between commit and acknowledgement? | An ordinary queued job with a `provisional` mark, listed in a folder of its own in etcd | A new state, which the queue, the dispatcher, retention and every client would have had to learn |
| Who acknowledges? | The coordinator, for every listed job | The commit's worker, in one long call. A job whose client had died would have run for hours without parity, and a full-size call outlasts a client's patience |
| Is publishing the acknowledgement? | No: a second write, after a fresh look at A, b and x | One write. After a crash some parts have one copy, so promise 1 would have been false, or the answer would have waited for repair |
| Does a provisional job have a record in the store? | Only once it has ended | From the commit. The id could then never come free, or a lost job table would bring back the wrong data |
| What does repair do meanwhile? | It restores the two copies, and makes no parity | Nothing, after which a second crash almost surely takes both copies of some part: at 256 workers every pair of them at different sites shares one |
| A job that turns out to be dense | Steps back into the queue until its parity is complete, and that counts as upload | Running beside its parity. That might answer sooner, but makes the solve look slow and holds a berth at half speed |
| How do 256 senders learn of a loss? | They ask a nearby voter's copy of the job every 2 s, for the time of the last request for parts | The status, which is confirmed by a quorum and, during an upload, asks every worker |
| Small jobs | Keep the old order below n = 8,000 | Deferring always. Under a second is to be gained, and `submit` would return only with the answer |

**A provisional job does not share its matrix.** Its id could be unbound while the holders were only down. A load case could then be acknowledged after their return,
and the next commit under that id would erase its parts as strays.

**Without a quorum** a worker shows what it last heard of a job. That could be an acknowledgement that is not on record yet, which the loss of the voters would undo. So such a status says
`acknowledged` only if the record is known to exist.

**The price.** A finished job's matrix usually has no parity now, so the loss of two workers costs a later load case a new upload. And `submit` returns later than
the solve starts: at worst after `defer_parity_s` plus the parity.

**What we had missed: the clients.** An audit from outside stopped a client in the window, let its input be lost and its id come free, and submitted other data under that id. On waking, every kind of client
believed the status, which is keyed by the id alone. `solve` wrote the other job's x and exited 0. The simulation could not see it, since its clients are not ours. A status now has `input_sha256`, and a client
compares it with its commit's. A sender that stays compares the time at which the upload was created, and in the end its parts' digests. A repeated `commit` names the parts that it named first.
The same audit showed that a `commit` that starts before a sender takes what an abandoned upload left in that sender's place. The late sender gets exit 4, and the page on clients now says to commit after the senders.
