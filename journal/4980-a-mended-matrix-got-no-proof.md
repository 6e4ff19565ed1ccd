# A mended matrix got no proof

**Found by** an independent test of [late proofs](4922-older-matrices-had-no-proof.md) together with [the mending of a false matrix](4923-a-false-matrix-spent-its-id.md).

**How it showed.** We let 186af844 store a mixture of two cuts, and upgraded. A load case was paused, the owner sent A again, and the answers were right. But the matrix had no proof, even after the next sweep, and nor had its backups. It got one only when the coordinator changed. Had it been evicted meanwhile, its slabs would have been checked only by their sums.

**Cause.** The sweep remembered the bucket of a matrix that it could not prove, so as not to decode it every ten minutes. The sound slabs come into the same bucket.

**Fix.** It remembers the names of the blocks that it tried. That costs one inventory in a sweep for each matrix that has no proof.

**Test.** `FalseMatrix.OfAnEarlierReleaseGetsItsProofOnceItHasBeenSentAgain`.
