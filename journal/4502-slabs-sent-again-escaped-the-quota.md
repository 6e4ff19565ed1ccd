# Slabs that were sent again escaped the quota

**Found by** an independent test of quotas.

**How it showed.** With a quota of 5 MB, a user held 588 MB. She pinned an evicted matrix, and sent one slab in 120 codings.

**Cause.** Only open uploads were counted. A committed job took every block with the right sum, and while its manifest was lost, any block at all. Its commit erased nothing.

**Fix.** A committed job is counted as its parts arrive, as an upload is. Once a matrix takes more than it is charged, a slab's spare codings are erased. Beyond three times that, the worker refuses more. The commit erases the blocks that the manifest does not name.

That alone left 142 MB on the disks: an erased block stayed in its file for as long as another there was needed. Now such files of a matrix are compacted, and a slab that is already saved in another coding is confirmed without being stored.

A coding is erased only if one with a smaller name has all its parity. My first thought was to keep the safest, but two workers with different inventories could then each erase the other's choice.

An independent test of this fix found that pieces were still not counted. They are now. It also found that an ended job refused pieces unless its first upload had some, since its record may hardly change.

**Tests.** `test_a_matrix_that_is_sent_again_in_pieces_keeps_to_the_quota`, `SlabsSentAgain.AreStoredInOnlyOneCoding` and `…LeaveNothingBesideTheMatrixOnceTheyAreCommitted`.

**Cost.** A few inventories for each matrix's worth of parts that a user with a quota sends again. Not measured.

**Left.** Each worker counts for itself, at random. So until the commit, raw parts that are not the job's can pass three times the charge by about half of it for each worker.
