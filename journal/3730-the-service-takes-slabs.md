# The service takes slabs beside raw parts

**Problem.** A coded matrix arrives as slabs, which are named for a sum that their sender can forge. Every promise had been argued for parts that are named for their SHA-256. A run may also begin in one form and go on in the other.

## One bucket, two forms

| when a run changes its form | |
|---|---|
| Give the upload a new number, and so an empty bucket | It loses b, whose bucket has the same number. A raw and a coded sender of one run would keep aborting each other. And nothing records that raw parts have come |
| A second bucket for slabs | Retention, room, quotas, import and repair all list a job's buckets |
| **One bucket. A block's name shows its form, and the commit says which it means** | The other form's blocks are strays, which commits already erase |

Only the last was built. `StoredLayout` is the one place that says how many parts a matrix has and which blocks can be them. The protection checker, repair, pins, eviction, drain and import needed no other change, since they go by part numbers and contents.
`GET parts` lists one form at a time. Otherwise a handle that skips stored rows would take a slab for a part.

## Identity

A coded job's input digest covers its Sum and the id that brought the matrix, and not the cut. So a job that loses its input and comes back in another order keeps its id.

| the job has | the commit has | compared by |
|---|---|---|
| slabs | the same cut | the manifest |
| slabs | another cut | the Sum |
| raw parts | slabs | the fingerprint. If that shows nothing, the sender opens the job again and goes raw |
| slabs | raw digests | the fingerprint. Without one, a worker decodes the matrix and hashes its raw parts |
| either | another job's matrix, and one of the two is coded | both are read, and summed with a new key. I had missed this case, and it was refused as other data |

A raw part's rows are scattered over the strips. With batches of 256 MiB hashing them decodes the matrix once for each batch, so its cost grows with n⁴. It stops at 32 GiB, and then answers that it cannot tell. Having the sender hash raw parts too would cost it a second reading of A in the user's order, for every job.

**A hole that the first version of the design had.** A user who borrows a shared matrix may send its lost parts again, which is safe while a part is its SHA-256. With sums, the borrower could put other numbers into the owner's matrix. So only the owner sends slabs again, and only the owner sees the cut.

## The cut

It has parity before the job's record names it. Every worker needs its megabyte, and 256 would fetch it from two holders. So it is also passed down a tree, once to each site. That was calculated, and not measured against fetching.

## Room

The claim stays raw for what has not arrived. After up to 16 of an upload's slabs, their worker asks all the others what they hold, and writes the smaller claim. Matrices below 1/128 of the disks skip that, since it would race a small job's commit.
An upload is still opened at its raw size. Opening it on an estimate would break the ledger's first invariant, that a claim is granted whole.

The share that has arrived first counted the slabs of the workers that answered within half a second. On 256 pausing workers it showed 8% when 17% of the bytes had been sent. It now keeps what it has heard, weighs slabs by their raw size, and extrapolates over the workers that never answered. The cause is inferred from the code; the mend has not run at that size.

## What a worker spends

`dam` on 8 workers that share 4 cores of a busy machine, with disks in memory and a pin, one run each. CPU-seconds of all workers for a GB of raw A, from `/proc`:

| | raw, n = 14,000 | coded to 41%, n = 20,000 |
|---|---|---|
| up to the commit: receiving, and the second copies that left by then | 2.4 | 4.4 |
| from the answer to the acknowledgement: the other copies, and parity | 8.4 | 3.2 |
| both | 10.8 | 7.6 |

Copies and parity follow the stored bytes: 8.4 × 41% is 3.4. Receiving costs more than raw. By `perf`, a third is the codec and a third the kernel. The survey of scales takes 4%, the Sum 3% and the look for infinities under 1%.
I had guessed that the Sum would cost half as much as decoding. It does not, because the tile is still in the cache.
Half of the codec's share is the survey's second decoding of each strip. It spares the solve a pass after the last byte, so it stays. Without it, receiving would take about 3.5 here, by calculation.

## The simulation

Its clients now send real slabs in ten of its worlds, in small ragged strips and in two codings. That replaced the dummy codec of [3150](3150-a-blocks-name-says-what-it-holds.md).
Of the first 700 seeds, one showed a fault outside the auditors. A row of `wright` sums to exactly 2, and the order of its columns decided on which side of that the rounded sum fell. So its scale, and then the ordering, differed from the raw matrix's. Sums are now nudged past such ties.
The auditors had to learn that dense tiles and the x of a pass are in the stored order. For strips they check that x met every one, and do not recompute the sums bit for bit.
