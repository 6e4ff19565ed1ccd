# Older and restored matrices had no proof

**Found by** reading, when [the proof of a matrix](4501-a-forged-sum-replaced-a-matrix.md) was made.

**How it showed.** We let 186af844 store a shared matrix and upgraded, or restored its job from a backup into an empty cluster. Then its owner let it go, and sent a slab with a forged sum. Both times a reader's load case got exit 0, and a residual of 201 with the true matrix. With the fix, the real programs refuse the slab in both cases.

**Fix.** Three changes leave no stored matrix without a proof:

- The coordinator has one made for each coded matrix that is stored and lacks it. It looks when it takes the role, when an upgrade is finished, and every ten minutes.
- A backup carries the proof, with or without the matrix. It brings the cut along, so the matrix can be sent again from any machine.
- A proof outlives its job for as long as a load case keeps the matrix. Before, a deletion took it, and only matrices of this release then refused slabs.

**Cost.** Each older matrix is decoded and hashed once by its holders, one matrix at a time: by the rates in 4501 and 4503, 1 to 3 CPU-s a GB. A backup grows by about one x for each coded job. The commit has no new work.

## Nothing goes into the names

We had expected format 6 to need it.

| option | why not |
|---|---|
| The cut's digest in a slab's name | A bucket has [one cut, ever](4500-slabs-were-decoded-by-another-cut.md), and each exact pass sums the tiles through that cut. The marks could not go while uploads of format 5 must open |
| The entries' SHA-256 in the name, and so in the manifest | The commit would need every name, so it could no longer pass a paused worker, or the sender would hash all of A, at 0.45 CPU-s a GB. The manifest goes with an eviction, so the stored proof would stay. Older matrices would need all that is above anyway. It closes only the time between the commit and the acknowledgement |
| A Sum for each sender | `SlabMaker` already withholds a strip's last slab unless its slabs add up to the Sum of its rows before they were reordered. That is finer than a Sum for each sender |

Each would add a second stored form and retire nothing. So the proof needs no `Feature`.

**Tests.** `SlabsSentAgain.AreHeldToAProofThatWasMade…`, `…AreHeldToTheProofInABackup…` and `…KeepTheirProofForAsLong…`, and `test_a_backup_that_lacks_a_coded_matrix_brings_back_its_proof…`.

**Left.** A matrix that was gone before it had a proof: evicted under 186af844, or left out of a backup of that release. All that remains of it is linear, so no check can tell a forgery, and the first slabs that come back are believed. `…CanBeForgedIfTheMatrixWasGoneBeforeItHadAProof` shows that.
