# Giving up workers skipped the guard on sites

**Found by** reading.

**How it showed.** `recover --without` could leave one site so large that no job was taken.

**Cause.** Only `remove` checked.

**Fix.** It is now exit 4 too, unless the voters are waiting for it.

**Left.** The check is not in one write with the change.

**Tests.** `LeavingSitesOfFour.*`.

**Cost.** None.
