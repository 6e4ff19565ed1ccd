# A relay that never answered

Found by the review of 0cc5034.

**How it showed.** After connection resets, refinement on helpers stood still until the stall's timeout of 600 s (seed 801972 of `*ManyRhs`, at 0cc5034).

**Cause.** x goes down a tree, and a worker waits for a chunk for as long as one of its three sources has not refused. A trace of that seed shows a
reader whose calls to two sources were reset, while the third had lost its own parent and had given up. That one kept the reader waiting for a chunk that it
would never have, and the pass waited for the reader, since the other holders of its parts had failed. A relay whose request is lost does the same.

**Fix.** A relay refuses once it has given up on the chunk, or if it has not heard of the pass within 10 s. The read then fails, and its parts go to others.

**Test.** `Relay.ThatCouldNotGetAChunkTellsItsChild` and `Relay.WhoseRequestWasLostTellsItsChild`. With only this change, 0cc5034 passes the seed.

**Cost.** None was measured: a chunk that is merely slow is still waited for.

## What an independent attack found

Nothing, by reading: a relay that is cancelled or never asked, the root's own request, and the broadcast before compression.
