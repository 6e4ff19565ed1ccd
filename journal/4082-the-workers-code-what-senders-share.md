# The workers code the strips that senders share

**The problem.** A sender of some rows cannot make a strip that has another's. Nobody knows at the start where the shares will end, and any sender may be raw, die, or overlap another. Strips are fixed runs of raw parts ([4081](4081-rows-that-come-in-order-keep-it.md)).

| for a strip that two senders share | |
|---|---|
| Each cuts its own strips, and the commit makes the cut | A slab's number is its block's index, so strips would need numbers before they exist. The solver would get empty or tiny strips |
| Each sends its rows of every slab, and a worker merges them | The fewest bytes. But raw senders need the next row's machinery anyway |
| The matrix stays mixed | Every reader of A would have two kinds of part |
| Code only for the line, and store raw parts | Nothing changes for identity, but a worker holds a whole strip raw, and the disks save nothing |
| **Its rows go raw, and a worker codes them at the commit** | Chosen. Eight senders at n = 250,000 send 7 GB raw beside about 120 coded (calculated) |

So a committed matrix is an ordinary coded one, and neither the stored format nor the solver changed.

## One invariant

*An upload is coded if any strip has all its slabs. It is whole once every strip has, and each raw part beside them is what they decode to.*

A worker makes slabs from raw parts, and raw parts from slabs. Both go through the same checks as a sender's.
Wherever a part has come in both forms, the slabs' own version is decoded and stored. Other numbers then show as two versions, or as pieces that disagree, and the old code names their rows and columns.
The parts that a worker has just coded are no exception. So its slabs are checked against the SHA-256 that the sender took in the user's order.

A commit has no sum from the senders. Each compares a strip's slabs with the sum of its rows, taken before they were reordered, and holds the last slab back if they differ.

Every look at an upload would decode those parts again. Erasing the raw parts would prevent that, but an erasure may arrive after a raw commit of the same run. So the worker remembers the digests, and the same strip goes to the same worker.

A conversion holds 256 MiB. At n = 250,000 a strip takes six that code, each of which reads its 1 GB, and four that decode. **That has not run at that size.**

## Repeating

| who | is compared by |
|---|---|
| a share, after the commit | its slabs' sums, against the manifest. It takes the stored cut, and codes nothing |
| the whole matrix from one sender | the matrix's sum, with any cut. Such a job has no fingerprint, and hashing raw parts stops at 32 GiB |
| a callback that filled all of A | its fingerprint |

## What failed

**Pieces took a slab for a raw part.** A piece that arrives is compared with any block of its part's number on that worker. With a slab there, it read past the slab's end, and stored a second version of the part. Three of ten sound uploads were refused as contradictory.
I looked for it in the new conversions first. The false version agreed with the piece in exactly its rows, which only that comparison could have made.

## Not done

- Senders that stay remain raw. Their roll call and their resending go by raw parts, and a shared strip that is lost would have to be coded again after the commit. So a coded share always gets its parity as it arrives.
- `farsolve_put` and block-cyclic senders remain raw.
- A slab and a raw part that contradict each other are found only if both have arrived when the commit looks.
