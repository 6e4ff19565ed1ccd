# Pieces that nobody had compared were confirmed

Found by two testers of [the check for senders](0755-a-sender-was-not-told-of-other-numbers.md): one by reading, and one on a real cluster.

**How it showed.** A C handle flushed its pieces between a rival's `assemble` and `commit`, and the worker that took the commit was killed at that moment. `farsolve_result` then gave the handle the rival's x.

**Cause.** Such late pieces are compared after the commit, by a fiber that died with its worker. The check for senders trusted it, and itself looked at only two pieces.

The first fix had the sender's question finish the comparison. But once the cache had dropped the matrix, nothing was left to compare, and that passed for agreement. A `commit` without digests had the same hole.

**Fix.** The job's record says `compared` once all accepted declarations have been found to be the job's numbers. Only then does what is gone count as agreeing. Until then the declarations are kept, for two days at most,
and any commit or sender's question makes the comparison. So after such a crash an honest sender is still confirmed, unless its pieces were late too. A request for lost parts takes the mark back.

**Tests.** `UncomparedPieces`, which has the testers' case.

**Cost.** One field, and one more write to the record of each job that several senders have put together. If late pieces were never compared and the matrix is gone, every sender and every `commit` without digests gets a conflict;
`result` and `farsolve_attach` still get x.
