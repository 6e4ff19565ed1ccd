# A revoked token around an import

**Found by** a check of an import, in which one reply of twelve to a revoked token was not 401. Its status was not kept.

**Cause.** A worker said 401 only with a quorum. An imported worker has none until its next look at the voters, which can come after `recover` has returned. So the reply can be 503, and the simulated world shows that. It cannot have been 200: every disk that knew that token also knew of its revocation.

Reading found two moments in which other tokens were admitted. In both, an imported worker is no longer kept out, has not joined yet, and so went by its old copy. It serves only what [a worker without a quorum](../docs/security.md) does.
- One that had run all along did not ask the voters for revocations, since it had once read the accounts.
- One that restarted just then admitted tokens that only its own history knew, as in [2508](2508-a-worker-that-was-kept-out-admitted-its-own-tokens.md).

**Fix.** No revocation is ever undone, so a worker that knows of one says 401 at once. One that has not read the present generation's accounts asks the voters, and drops the tokens that their later copy lacks.

**Tests.** `Imports.NeverKeepAWorkerFromSaying*`, `Imports.ReviveNoToken*`.

**Cost.** A worker that is kept out refuses a token that its own history has revoked, though the cluster has not. A client used to try the next worker.
