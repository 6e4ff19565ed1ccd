# A starting worker went by its old tokens

**Found by** reading.

**How it showed.** A token that was revoked while a worker was down could read through it, until that worker had joined.

**Cause.** A worker that has not joined counted as one without a quorum, which goes by its disk. In a large cluster, a look also counted for up to nine seconds.

**Fix.** It first asks any voter for the revocations, which only grow. A look counts for five seconds at any size.

**Tests.** `LostKnowledge.AWorkerThatStarts*`.

**Cost.** Without any voter, a new process answers only after five seconds.
