# An open load case weakened a cached matrix

**Found by** an independent test of repair.

**How it showed.** A load case was interrupted while it sent b. For an hour its matrix got no parity back, on almost empty disks, and two minorities in turn took it.

**Cause.** What the uses ask was taken to be ordered. But "two copies, never evicted" and "parity if there is room" are not, and the first outranked the second.

**Fix.** Together they now ask for both: `Retention::held_cache`. That covers a load case that awaits its acknowledgement too. Asking for parity outright would have been one line, but would let any reader force parity onto short disks, which no claim counts.

**Test.** `Matrices.ACacheWithAnOpenLoadCaseGetsItsParityOnceTheDisksHaveRoomAndNoSooner`.

**Cost.** None beyond the repair that the cache would have had anyway.

**Left.** An open load case still holds its matrix against eviction, until it has been idle for two minutes while another upload waits for room. That hold is what keeps the matrix between the commit's check and its write.
Without it a commit must take a hold of its own first, and the release before does not, so that needs the next format. `Matrices.ACacheWithAnOpenLoadCaseIsExpectedToFailToBeEvicted` shows it.
