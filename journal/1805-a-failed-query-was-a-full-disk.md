# A failed query for space was taken for a full disk

**Found by** reading ([1121](1121-auditing-generations-and-matrices.md)), and shown by an independent check of the voters.

**How it showed.** `statvfs` failed after a power cut. The voters deleted their databases, or started empty for one voter's want of room, and a running job began again.

**Cause and fix.** The failure came as a disk of no size with nothing free. A voter now takes that as unknown: it deletes nothing, and states no limit for the seed.

**Test.** `test_voters_that_cannot_learn_their_free_space_keep_the_checkpoint`.

**Cost.** A voter whose disk is full, and does not say so, cannot start until it does.
