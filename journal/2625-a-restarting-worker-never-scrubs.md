# A worker that keeps restarting never scrubs

**Found by** reading. `scrub()` rests for 300 s before each pass, the first too, so a worker that never runs for so long finds no rot in pieces that nobody reads.

**Fixed** in [2803](2803-a-restarting-worker-never-scrubbed.md).
