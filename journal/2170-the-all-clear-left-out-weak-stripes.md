# The all-clear left out weak stripes

**Found by** an independent check of [2150](2150-two-disks-at-once-lost-flushed-pieces.md).

**How it showed.** Half of A's columns were flushed, and three disks of eight were wiped. A second later `farsolve cluster` said that any three workers may be lost. Three more were wiped, and the commit found pieces missing.

**Cause.** The figures of protection counted only the store's blocks. Stripes are mended five seconds or more after a fault, and nothing showed that.

**Fix.** For each open upload in pieces whose senders may leave, the figures ask every live worker for its fragments. A weak stripe counts as a block in repair, lowers the tolerance, and is reported to its mender. A worker that does not answer makes the figures incomplete. `cluster`, `may-stop`, `doctor`, the metrics and the end of a newcomer's joining all read those figures.
A draining worker that holds fragments takes the same count, and is not drained until no stripe of those uploads is weak without it.

**Test.** `LeavingWithFlushedColumns.HoldsBackTheAllClearUntilTheParityIsMended`, which was the expected failure, and `HoldsBackADrainUntilTheParityIsMended`.

**Cost.** While such an upload is open, each reading takes one more call to every worker for it, or two if a stripe looks weak. Drains and newcomers wait for the mending. Not timed.

**Left.** Only stripes are counted. Pieces that were flushed on four workers or fewer have none for the first seconds after the cluster grows. A stripe that is lost for good looks like the remains of one that was dropped, so only the commit names its pieces.
