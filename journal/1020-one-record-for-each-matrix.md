# One record for each matrix

**The problem.** A matrix was a few fields of the job that brought it. Each worker evicted its pieces by itself and left no trace. So `status` could not say whether A was
still there, `may-stop` could not tell an evicted part from one on a silent disk ([0948](0948-a-down-worker-may-go-with-a-cache.md)), and nothing could pin or free a matrix.
Rights were checked on the job that `--matrix-of` named, so a reader's own load case gave them A for good.

**The design.** [docs/matrices.md](../docs/submitting.md#load-cases-and-patches) describes it. These were the choices, all reasoned from the code; none was timed.

| question | chosen | the other way, and why not |
|---|---|---|
| where the users are listed | one key for each job, beside the record | in the record. Hundreds of load cases would retry each other's compare-and-write |
| who writes the record | the job's own transaction, from the job | calls from the upload, the acknowledger and the recovery. A crash between two writes would leave them at odds |
| a copy in the store | none: source and pin are in the job's record | a second kind of durable record, which a founding would have to agree on. The price is that lost voters forget evictions, which are then found again as losses |
| what one full disk does | it enters itself in the record, and the matrix stays while its durability can spare those entered | any eviction drops the matrix everywhere. Simpler, but one full disk would empty the cluster's whole cache |
| | | the worker first takes an inventory. Two workers could each count on the other's copy |
| expiry | each worker computes it from the uses, by the earlier of its own clock and the cluster's | a recorded state, which was the first draft. One machine with a wrong clock could then release every pinned matrix for all |
| a job that pins | waits for its parity before it starts | runs beside it. Its ending would go on record before its acknowledgement, and a recovery would take it for acknowledged. That needs a second record of one ending, and is worth building if pins become common |
| `--keep none` on a load case | speaks only for that job | frees the matrix. It would override another job's cache or pin |
| a reader's `--keep` | refused | allowed. The owner's `delete` would no longer erase the data |

A manifest is no longer a cache of its own: it is kept while its matrix is stored. Otherwise its eviction would be an unrecorded loss.

**Checked.** `AMatrix.IsWholeExactlyIf...` tries every order of up to five erasures by five workers, and finds the record whole exactly when every part is left.
The disks of 35cd599, with an unfinished load case on the matrix of a deleted job, open whole.

**What the change shook loose.** Two seeded tests failed once the timing had moved, neither through the new code.

- After a failed acknowledgement the coordinator asked a worker at a random other site. With one link down, seed 7 of 12 missed its 75 s. The sites now take turns, and all 12 pass.
- An upload in pieces on uneven disks lost its parts, which is bug 954.
