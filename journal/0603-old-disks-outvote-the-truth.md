# Old voter disks outvoted the truth

Found by the review of 0cc5034.

**How it showed.** A site was cut off, and three other voters came back from a power loss with old disks. With the site's two they were a majority.
Acknowledged jobs vanished, deleted ones came back, and an id had two results. Losing under a second was enough. A voter whose log had a zeroed tail was kept.

**Cause.** The supervisors assumed that any majority has a voter that would object to an old disk. One that was away cannot. No rule among the voters mends
that: these five look exactly like five sound ones with three down, which must serve. And the tick said nothing of etcd's own files.

**Fix.** The workers bear witness (`HistoryGuard`).
- Before a decision is shown or put on record, a *bookmark* is written to etcd and saved by more workers than one covered fault can take. It is a key with
  a random name, since a revision would be passed by other writes, and would be known only to whoever saw it.
- etcd loses history only in an election ([0841](0841-a-frozen-leader-led-old-disks.md) makes sure of one). Every read and write of the job table, and so every collection of blocks, also reads an *endorsement*, and counts only
  if that names the term of the reply. A few workers write it once all but a minority, or a site, have shown their bookmarks. An empty disk counts as silent.
- A missing bookmark, whenever it turns up, makes etcd await `farsolve recover`. That now overrules what the table holds, ends all shares, and skips epochs.
- What no bookmark follows may still be lost unnoticed, and no client has seen it. So an endorsement skips 1,000 epochs, a job's log refuses a gap, and workers read
  the registry and the job table afresh.
- A supervisor remembers a record near the end of etcd's log (`LogMark`), and is replaced if that is gone.
- A voter that comes late with the lost history could never follow the new leader, and stayed down in silence. It is now replaced after half a minute in which the others commit and it receives nothing.
  Its word against the old disks no longer evicts those that have caught up since, which would have left no quorum to recover with.

If the workers that know better are all away, *and* the others have old disks too, more than a minority have failed and what is left is a consistent past.
The cluster then stops when the first of them returns.

**Tests.** `RewoundVoters` in `recovery_test.cpp`, `log_mark_test.cpp`, and two in `test_voters.py` with real etcd. The simulation missed it because its etcd had one history,
which could be wiped but not shortened, and no supervisors. `*Rewound*` now takes it back in a storm; with the guard switched off, 12 of its first 24 seeds fail.

**Cost.** An acknowledgement, an ending or a deletion waits for one more write to etcd and one more round to the workers, each of which writes a small file. etcd keeps a key
of 25 bytes for each. After an election the job table waits up to half a second longer. If half of the workers or more are then away, and not all at one site,
it waits until they return, even for reading. A voter syncs one more file twice a second.

## What an independent attack found

- **Draining workers** counted as keepers of a bookmark, but were not waited for once they were listed as down. The others could then endorse a history without it.
  Now every worker counts until it is removed, as the promises say (`WaitForDrainingWorkersToo`).
- **Newcomers** could be the only keepers, with a few others, while the workers that were away were a majority of the registry in the old history. Now both counts must hold,
  with the joining workers and without. They stop joining only behind a bookmark, and the registry is read with each bookmark (`CannotUndoADecisionSinceNewcomersAloneConfirmNone`).
- **Newcomers also stopped the cluster.** Those that joined between an election and its endorsement counted as disks that may have forgotten. With a minority down, nothing
  was served until it returned (`AreNotSuspectedForLongerBecauseNewcomersJoinMeanwhile`).
- **A removed user came back.** A change of users that was tried in the first seconds of the doubt was refused, but had been written, with the version of the lost
  change or a higher one. It then won in the recovery. Changes now wait for the endorsement (`ARevocationOutlivesAChangeThatIsTried…`).
- **Before the first job, newcomers count at once.** A history from then could be endorsed by a majority of the few workers that it lists. While the job table is empty and
  the registry is short of the plan, `founding_workers` must now answer (`AreNotBelievedByTheFewWhoWereThereBeforeTheClusterWasComplete`). Those [beyond the plan](0736-an-empty-cluster-outgrows-its-plan.md) do not count at once.
- A load case could [lose its matrix](0735-a-borrowed-matrix-was-erased-too-early.md).

- `AWorkerTellsASplitFromAnElection` once took 6.185 s, and the guard was not the cause. A look can begin 1.2 s after a split, its glance waited half a second for a dead voter,
  and its heartbeat takes 4.5 s to fail. A glance now asks the next voter after 0.2 s.

Cost: each bookmark reads the registry. Workers that are drained and stopped count as away until they are removed.
