# The all-clear of four workers left out flushed pieces

**Found by** an independent check of the core.

**How it showed.** One disk of four was replaced. A second later `cluster` said "any 1", and the next disk lost flushed columns.

**Cause.** So few workers keep two copies in place of stripes, and nothing counted those.

**Fix.** While such an upload is open, a reading asks each worker to see to the second copies of its pieces. A success lasts until the workers change. Any other answer is tolerance 0.

**Test.** `LeavingWithFlushedColumns.HoldsBackTheAllClearOfFourWorkers*`.

**Cost.** The first reading after a change waits up to two seconds for that pass. If it takes longer, the tolerance is 0 until it has ended. Not timed.
