# The scrub began again at every start

**Found by** reading the store.

**How it showed.** A worker that restarted more often than a pass takes never read the end of its disk.

**Cause.** It kept its place only in memory.

**Fix.** A long pass notes its block in the file `scrub` twice a minute.

**Test.** `Scrubbing.ComesToTheLastPieceThoughItsWorkerKeepsRestarting`.

**Cost.** One page.
