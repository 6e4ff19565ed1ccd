# Three requests that the release before did not understand

**Found by** an independent test of an upgrade, which ran workers of 186af844 beside ours. We had found the third by reading.

**How it showed.** With no fault, low-rank jobs lost epoch after epoch to "a message or record is malformed". Some were set aside after 30. No release had this.

**Cause.** Three changes for speed went to every peer, although the format is the same:

1. Readers packed [runs in whole bits](4340-half-the-bytes-for-a-block.md), whose header an earlier compressor takes for another width.
2. A further sketch had other random draws than an earlier reader uses. One block's rows could come with both, in silence.
3. The second near pass had a task of its own, which an earlier reader refuses.

**Fix.** A compressor says in its request that it knows the first two, and any other gets what it always got. The reply says whether the reader understood. If further samples were asked of one that did not, the compressor does without them, and those tiles come whole.
A coarse pass is a near one with a flag. A reader that ignores the flag gives a finer product, which serves as well.

**Tests.** `Strip.IsPackedPlainlyForAnEarlierRelease`, `Strip.TakesWholeTilesWhereAnEarlierReleaseHasNoFurtherSamples` and `Proofs.AreNotAskedOfWorkersOfAnEarlierRelease`. `test_mixed_releases.py` runs the real programs, if `FARSOLVE_FORMAT_5` names the earlier one.

**Cost.** None once all workers are upgraded. Until then, a block whose tiles need wider sketches fetches those tiles whole. That was not measured.
