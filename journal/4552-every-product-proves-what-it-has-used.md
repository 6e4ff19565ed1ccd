# Every product proves what it has used

**Problem.** Two independent tests got an x with a componentwise error of 0.24 and of 1, reported as under 1e-15. In one, [workers multiplied in old scales](4550-an-analysis-was-known-by-its-tiling.md). In the other, slabs of one cut were decoded by another.
The triggers have nothing in common. Both got through because a pass returned only sums, and the gate believed them. So the step that accepts x must show by itself that it used the user's numbers, order, scales and x.

## The design

A reader's reply states the checksums of the order, the scales and the X that its kernel was given. In an exact pass it adds the content of each part, taken from the numbers on their way into the kernel: the SHA-256 of a raw part, or the keyed Sum of a strip's tiles, weighted by the positions at which the reader uses them.
Whoever asked compares these with its own order, scales and X, and with the manifest. Each epoch also checks that the manifest's Sums add up to the sender's.

There is one place where stored numbers become tiles, and one where products are asked for. So raw, coded and patched matrices, both transpositions, twins, companies, helpers, passengers, guests and `multiply` share the same code. A resident is proved as it is loaded, and keeps its checksum for later.

| option | for | against |
|---|---|---|
| **readers state, and the asker compares** (chosen) | The step that accepts x does the check. It names the worker and the part | A worker of the release before states nothing |
| the request carries digests, and readers compare | Smaller replies | The asker still believes whatever comes back |
| only the total against the sender's Sum | 32 bytes a reply | It cannot tell a wrong worker from a wrong matrix, and raw matrices have no such Sum |
| only the pass that accepts x | Cheaper for dense refinement | Nobody knows beforehand which pass that is. The verdict's passes would stay unproved |
| a witness: y = Aᵀr from the sender, and r·b = y·x | It covers inputs that we have not thought of | It needs a new format, and old matrices have none. Not built |
| the sender's fingerprint for raw matrices | As cheap as a Sum | Only some senders state one, and the commit does not check it. A sound matrix could be refused |

## What follows a failed proof

The pass gives nothing, and the epoch ends. Our first plan was to ask the twin and go on. But a worker that misreads A has also spoilt the factors, and the job would have gone down the whole ladder, to fail for a false reason.
So the attempt is void unless only X was wrong, a load case stops looking for earlier factors, and the worker reads no part that another holds. Leaving it out of the epoch would not work if it is the coordinator, or if all workers find the same wrong slabs.

After other entries, the pass first asks a second reader. If two find other entries in a part, and none the right ones, the stored matrix is to blame, and the job fails with that reason. A lone reader must find so in three epochs. After six epochs with failed proofs the job is set aside.
We considered erasing such slabs, so that the sender would be asked for them. A mistake in the proof itself would then destroy confirmed data, so nothing is erased.

A worker of the release before is believed, unless another has already found other entries in that part. Its shares of a strip are not taken, so its twin does the whole strip.

## Cost

One core of a 2.8 GHz Xeon with AVX-512, beside other work. Three runs of each, on a tile of 768 by 512 in the cache, with weights for n = 250,000:

| | CPU-s | when |
|---|---|---|
| the Sum of a strip | 0.070 to 0.075 a GB | every exact pass. Decoding and multiplying take 1.7 ([3790](3790-a-team-of-pairs.md)), so this is about 4% more |
| the weights | 0.14, and 8 MB | once on each worker for each matrix, at its first exact pass |
| the SHA-256 of a raw part | 0.83 to 0.87 a GB | at a worker's first exact pass over that part |
| its checksum | 0.03 to 0.05 a GB | every exact pass |

So a raw job of 250,000 pays about 420 CPU-s once, or 1.6 s on 256 cores. That is by count.

A whole job was timed with all of 0.5.1's fixes together, so no figure is the proof's alone. It is `bench/run answer -n 48000 --example dam --mbit 10000 --pin --scratch /dev/shm --load-cases 1`, on 32 EPYC cores, with the commits in turn and no warm-up.
A went raw in every run, so a coded job has not been timed. Each machine's first run was slow, and the second machine waited more for its host.

| seconds | 186af844 | with the fixes | just before the fixes | with them, on that machine |
|---|---|---|---|---|
| the answer | 34.6, 20.9, 22.6 | 22.7, 22.8, 23.5 | 36.7, 21.6, 23.3 | 24.4, 25.0, 25.0 |
| its refinement | 4.6, 3.4, 3.7 | 4.8, 5.0, 5.2 | 5.7, 3.8, 3.9 | 5.1, 5.8, 5.6 |
| the acknowledgement | 52.3, 31.3, 33.2 | 34.4, 34.3, 34.6 | 58.6, 31.8, 33.8 | 36.2, 36.5, 37.2 |
| a load case | 3.9, 4.1, 4.0 | 4.2, 4.3, 4.4 | 4.5, 3.6, 4.4 | 4.8, 4.8, 4.6 |

Refinement takes about 1.5 s more. The SHA-256 of 18 GB on 16 workers would explain 1 s of that.

## Tests

`tests/unit/node/faults/proof_test.cpp` has a worker use an earlier x, other scales, another cut or another matrix's part, and never stop. It does so in jobs, transposed jobs, helpers' batches, load cases, patches, held solves and both kinds of product, dense and low-rank, raw and coded. Each must be found out, and give the right answer.
A stored mixture of two cuts gives no answer by any way, and is named. Every seed of the simulation now fails if any proof does, since the mending would hide the cause.
With the trigger of the mixture still open, the real programs ended that case with "the stored matrix is not the one that was sent", in place of the wrong x.
With the comparisons taken out, the products in those tests had errors of 0.07 to 0.29.

We also let 186af844 store that mixture, and then upgraded. Once all workers were upgraded, a load case, a held solve and a product were each refused, and a sound matrix beside it was served. **With half of them upgraded, a load case and a held solve still gave the wrong x.** An earlier coordinator asks for no proof, and an earlier reader gives none.
A new coordinator could have all such parts read again by new workers. Early in an upgrade that is one worker reading all of A, so jobs would not go on.

## What stays unproved

| what | what it needs |
|---|---|
| A patch's new entries. The root's entries under it are proved, and so is which patches apply. Pieces of a patch are checked by the store where they lie, and then only by their size | Its sender must state a Sum of each line: a new format |
| An owner who forges a Sum | A digest of the decoded entries in the manifest: a new format |
| A coded matrix from several senders. Its Sum is that of its slabs as they were checked on arrival | Each sender must state the Sum of its share |
| The norms of A, and whether the scales are A's own. The proof shows only that all use the same scales. The componentwise error needs no more, but the normwise error, the guard for rows of noise and the condition do | A proof of the surveys |
| Whatever a worker of the release before reads, and the replies that its coordinator has saved | The end of the upgrade |
| The entries in near passes, the factors and the fine copy. They only propose. But a zero row or a zero pivot can fail a job before any exact pass | An exact pass before such a failure |
| The arithmetic itself, and the adding of the transposed product's sums on their way | The witness |
| A model's entries | They have checksums of their own, which compare workers and passes |
