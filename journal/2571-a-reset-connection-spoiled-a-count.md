# A reset connection spoiled the count of an open upload

**Found by** CI.

**How it showed.** `may-stop` said "still counting" though every worker was up.

**Cause.** The counts of stripes and parts asked each worker once, and took a reset connection for silence.

**Fix.** They ask up to three times within the first second.

**Test.** `LeavingWithFlushedColumns.HoldsBackTheAllClearUntilTheParityIsMended`, unchanged.

**Cost.** Two more rounds while a dead worker is still listed as live. Not timed.
