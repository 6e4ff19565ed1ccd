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

**Limits.** After `--force`, or with `founding_workers` too low, an id can still be taken again before the first overlooked worker is back. The second `recover` then keeps one job and names the id ([0946](0946-a-late-record-replaced-a-job.md)).

## The accounts after such a recovery

**How it showed.** The first recovery gave its accounts a higher version than the true ones. Users and tokens that only the overlooked workers knew were lost, and an admin whom only they knew to be demoted stayed one.

**What was tried, and undone.** Merging all copies, so that a token came back unless it was listed as revoked. A second tester showed that this revived an admin whom 0cc5034 had removed, since that release
listed few revocations, and one who was removed between the two recoveries.

**Fix** (`overlooked_accounts.hpp`). A recovery notes the version that it began with, and every change since notes its user. A worker whose copy is later than that version keeps it aside, where it grants nothing.
The next `recover` that hears every worker, without `--force` or `--without`, takes in the latest such copy and no other. So an outdated copy counts for nothing, whichever release wrote it.

| since the first recovery, the user was | outcome |
|---|---|
| left alone | as in the overlooked copy: added, changed or removed |
| given a token, a quota or rights | as now, with the overlooked tokens too, unless they would gain an admin's rights |
| removed or demoted, or had a token revoked, even if the user or the token was unknown | as now. Whoever did that could not see the overlooked tokens, and may have meant them too |

**Tests.** Four of `LostVotersAfterGrowth`, each of which fails without the fix. `NothingThatWasTakenAwayBetweenTheRecoveriesComesBack` and `NorDoesWhatOnlyAnOutdatedCopyHas` are the second tester's two cases, and more of their kind.

**Cost.** Two fields in the accounts. They note at most 64 recoveries and 128 KiB of names, and what an older one overlooked stays lost.

## A damaged `control/lineage`

**How it showed.** An overlooked worker with that file damaged joined as a new one. With five of nine so damaged, a tester lost a job's input. **Cause:** any failure to load it counted as "no file".

**Fix.** The bookmark names the lineage too, and the file is written again from it. **Test:** `LostVotersAfterGrowth.AlsoIfItsLineageIsDamaged`. **Cost:** none.
