# The all-clear leaves out caches

**Found by** an independent check of the store. Fixed in [2800](2800-the-all-clear-left-out-caches.md).

**How it shows.** Three disks of eight are wiped. `cluster` soon says "any 4", and three more lose a cached matrix. With `may-stop --wait` in between, it held.

**Cause.** The figures count only what must be kept, and repair does caches last.

**Fix.** None was tried. Each repair scanner could report the blocks that `blocks_for_parity` wants, and be incomplete until it has inspected its caches. That delays every all-clear and every newcomer.

**Test.** `Matrices.TheAllClearIsExpectedToFailToWaitForTheParityOfACache`.
