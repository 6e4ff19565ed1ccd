# A job that waits for a delegate waits only for its turn

**Found by** an independent check, as a lead: a patch stayed queued for five minutes, and `host_for` has no time limit. We did not reproduce that.

**Refuted as a hang.** A job that has begun before waits there until the delegate's jobs on the same matrix have ended. It would wait for just those in `MatrixTurns`, which has the same key, and no later job joins them. A silent delegate is given up in seconds, and each job has its stall detector. A limit could only give one matrix two coordinators. `Burst.ARetriedLoadCaseWaitsForAFrozenDelegate…` shows it.

We read the other waits without a time in `store`, `matrix`, `node/uploads` and `node/ingest`, and changed none:

| wait | ends with |
|---|---|
| for a stripe, an erasure, a shared peek, a patch's holders, a model's trial or b | calls that each have a timeout |
| for a write, a digest, staged pieces, a shared scan | this worker's own disk or threads, which are watched |
| for a model's room | its caller's timeout, and turns |
| background loops | nobody waits for them |
