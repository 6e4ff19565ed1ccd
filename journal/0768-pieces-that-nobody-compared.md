# Pieces that nobody had compared were confirmed (partly open)

Found by two testers of [the check for senders](0755-a-sender-was-not-told-of-other-numbers.md): one by reading, and one on a real cluster.

**How it showed.** A C handle flushed its pieces between a rival's `assemble` and `commit`, and the worker that took the commit was killed at that moment. `farsolve_result` then gave the handle the rival's x.

**Cause.** Such late pieces are compared after the commit, by a fiber that died with its worker. The check for senders trusted it, and itself looked at only two pieces.

**Fix.** For a sender of more pieces, it first compares whatever is still uncompared. **Test:** `UncomparedPieces.AreComparedWhenTheirSenderAsks`.

**Cost.** A worker reads all the job's declarations for each such sender that asks for x. That was not measured at the full size.

**Still open.** If the cache has dropped the matrix before the sender asks, nothing is left to compare, and it is confirmed. The job's record should say that the comparison was made; that has not been tried.
`AreNotConfirmedOnceTheCacheHasDroppedTheMatrix` is expected to fail.
