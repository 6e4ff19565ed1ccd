# Uploaded rows were evicted after two idle minutes

**Found by** an independent check of the core.

**How it showed.** A sender uploaded its rows and left. Others solved ordinary jobs, and 160 s later the rows were gone, with no fault.

**Cause.** An idle upload's claim lapses when others wait for room. What it had stored then became a cache, and the oldest.

**Fix.** A lapse frees only the room that is not used yet. The parts and pieces of an issued run whose senders may leave stay until the upload expires (`keeps_flushed_rows`).

**Tests.** `FlushedAndIdle`, `WaitingPieces.OfAnIdleUpload…`. The earlier test of that name asked for the eviction. It now asks that the other user gets the room at the commit, or the expiry.

**Cost.** An abandoned run holds what it has stored for an hour in place of two minutes, within its owner's quota.

**Left.** An upload that has met full disks in spite of its grant, and has given way, can still lose its rows. Otherwise two such uploads would wait for each other for ever.
