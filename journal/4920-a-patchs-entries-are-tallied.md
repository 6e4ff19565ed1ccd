# A patch's entries are tallied

**Problem.** [The proof of a product](4552-every-product-proves-what-it-has-used.md) took the root's entries before a patch was laid over them. The new ones came to a reader in slices, from the holders of the patch, and were checked by their size. In the simulation we gave one reader another patch of the same lines, and let holders send the wrong rows. Nothing noticed either.

**Design.** A reader adds up a hash of each new number and of its place in the user's A, as the tile goes into the kernel. That *tally* follows the root's content in the reply, so companies, helpers, guests and residents needed no code of their own.
The asker has each part's tally from the holders of the patch. They check a whole part against the sender's SHA-256, and decide which entries survive by two arrays, of the last patch that names each row and column. That shares no code with the readers' flattening.

| option | |
|---|---|
| The sender states a Sum of each line | Our plan until now. It needs a format and new clients, and proves no patch that is stored already. Later patches also overwrite single entries of a line, so a line's Sum is not enough |
| The commit stores the tallies | It would delay the commit, and be one more thing that is remembered |
| Only the total | It cannot name the reader |
| Holders reply with a tally for each row | Simpler, but 2 MB for each patch of a chain at n = 250,000, all to the coordinator |
| The codec's Sum in place of a hash | It needs 8 MB of weights, which a raw root does not have. No owner can gain by forging a tally, since the patch is bound by SHA-256 |
| **Holders tally by the matrix's parts, once an epoch** | Chosen |

Both holders are asked at once, so a pause costs nothing. Small parts are tallied by the asker, and so are those whose holders are of the release before.

A wrong tally never convicts the stored matrix. It voids the attempt, and from then on each reader takes whole parts from the store, since a holder may be to blame.

## What the test found

With the holders' fault, four of 32 cases did not give a wrong x. They **failed a sound job**: "column 519 is all zeros". A zero line or pivot shows before any product, so no proof had run.
Now an attempt whose failure may end the job, and that has made no pass, first makes one proved pass. That costs one pass for each job that fails so.

## Cost

One core of a busy Xeon, on a tile of 768 by 512 in the cache, best of 40, in two runs. These are CPU-seconds for a GB *of the patch*:

| | | when |
|---|---|---|
| a reader's tally | 0.18 and 0.27 | every exact pass |
| a holder's SHA-256 | 0.56 and 0.61, and the tally | once an epoch, at both holders |

A thousand rows and columns at n = 250,000 are 4 GB. So by count each pass takes 1 CPU-s more, beside 850. An epoch begins one round trip and one part's hashing later, unless all parts are under 64 KiB. No patched job was timed.

**Tests.** `WrongPatch` in `proof_test.cpp`: both faults, in jobs, transposed jobs, held solves and products, dense and low-rank, raw and coded.
