# Two workers with one name

Found by the review of 0cc5034, which has no case for it.

**How it showed.** If one worker's file was copied to another machine, both ran, and nothing said so. The name's address changed about once a second.

**Cause.** `WorkerRegistry::announce` overwrote whatever differed from its own record.

**Fix.** A worker that finds its name listed at another address asks who is there (`NameGuard`). If a namesake answers, it stays out: it writes no heartbeat and no goodbye, and refuses clients
with the reason. Both log it. It joins once the other has been down and silent for 30 s, so a restart does not lose the name. If nobody answers, the worker has moved, and takes the name.
One that finds its name taken in this way stays out in turn, so two that cannot reach each other do not alternate.

**Tests.** `TwoWorkersWithOneName.*`.

**Cost.** A worker that has moved waits up to 4 s for its old address to answer.

**Limits.** A copy that starts while the first is down cannot be told from a move, and counts as a replaced disk. Two with one name *and* one address are not noticed.
