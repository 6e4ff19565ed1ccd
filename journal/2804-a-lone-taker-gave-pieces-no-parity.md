# Pieces that went to a lone taker got no parity

**Found by** an independent check of the core.

**How it showed.** Four workers of eight drained and three rebooted. Columns were flushed. Later `cluster` said "any 3", and three disks lost them.

**Cause.** With one taker no backup was named, and only a home with a backup makes a stripe.

**Fix.** It is named as its own backup, as on short disks, and the stripe goes to the draining workers that the store keeps on. Three or four workers make no stripes, so there the flush is refused as unavailable.

**Test.** `LeavingWithFlushedColumns.GivesThemParityThoughOnlyOneWorkerTakesThem`.

**Cost.** With three or four workers, of which all but one drain or are down, senders of pieces that may leave wait for a second.
