# `recover` succeeded without most of the workers

A tester of the operator's tools found this.

**How it showed.** Four workers grew to nine while one was down. The voters and the other three first workers then lost their disks, and those four hosts came up first.
Plain `recover` succeeded. When the five intact workers came, they collected an acknowledged job's input. Another id got a second x, and a user was gone.

**Cause.** "Every worker" was whoever the workers that were up remembered. Afterwards the old lineage counted as restored for everybody, even for a worker that nobody had asked.

**Fix.**

- Unless it is forced, `recover` waits until it knows of as many workers as were planned, or a majority of that plan have answered with their disks. Empty disks do not make up for the others.
- It leaves in etcd the names that it heard or gave up. A worker of the old lineage that is not among them lists the workers that it remembers, and makes etcd await recovery again, before it joins or collects.

**Tests.** `LostVotersAfterGrowth.*`. Each fails without the fix. In the case that showed it, `recover` now waits, and afterwards nothing is lost.

**Cost.** A cluster that has shrunk, even by one worker, and has lost many disks too, needs `--force` unless `founding_workers` was lowered. A worker that was removed before the disaster, and is started with its old disk after it, stops the cluster
until `recover` is repeated. Each worker reads one more key after a recovery.

**Limits.** After `--force`, or with `founding_workers` too low, an id can still be taken again before the first overlooked worker is back. The second `recover` then keeps the first job and names the id.

## Still open: the accounts after such a recovery

The first recovery gives its accounts a higher version than the true ones, so users and tokens that only the overlooked workers knew are lost, and must be issued again.
`AWorkerThatAForcedRecoveryNeverKnewOfHasItRepeated` is expected to fail in that.

**What was tried, and undone.** Merging the copies, so that a token came back unless it was listed as revoked. A second tester showed that this revived an admin whom 0cc5034 had removed, since that release
listed few revocations, and one who was removed between the two recoveries. A lost token is the lesser harm.

Beyond the covered faults: an overlooked worker whose `control/lineage` is damaged joins as a new one. With five of nine so damaged, after `--force`, a tester lost a job's input. The bookmark could stand in for that file.
