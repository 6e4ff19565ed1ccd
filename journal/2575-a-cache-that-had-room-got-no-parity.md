# A cache that had room got no parity

**Found by** an independent check of the store.

**How it showed.** Two disks lost an acknowledged cache, though all disks of 120 MB were three quarters free.

**Cause.** The acknowledgement used repair's margin: twice the matrix's whole share, on top of its stored copies.

**Fix.** It asks only for the parity and 32 MiB. Repair keeps its margin, or it would fight the collectors.

**Test.** `Matrices.ALargeCacheIsAcknowledgedWithParityIfThatLeavesTheDisksHalfFree`.

**Cost.** More jobs wait for parity. Not timed.

**Left.** The fixed margin still denies parity on tiny disks, as in the first case. `Matrices.ACacheIsExpectedToFailToGetParityOnTinyDisks…`.
