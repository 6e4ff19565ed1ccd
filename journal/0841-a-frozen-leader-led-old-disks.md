# A frozen leader led old disks, and late voters stopped etcd

Found by an independent tester. Both take a site *and* three old voter disks, like [0603](0603-old-disks-outvote-the-truth.md).

**How it showed.** The site of etcd's leader was frozen. The others went on, lost power, and three voters came back with old disks. When the site woke, its workers denied
a solved job and served a deleted one. When the last three voters started, all eight were up, etcd committed nothing, and `recover` could not run.

**Cause.** The workers look for lost history only after an election. A frozen leader never steps down, and the old disks were still in its term, so there was none.
The late voters' logs ended in a later term than the others', so they won the next election, and the five that had committed other entries could never follow them.

**Fix.** An old disk comes back only through a start, so both rules are in `VoterWitness::before_starting`. Each supervisor asks its etcd twice a second for its term and whether it leads.
- A voter that leads, or whose etcd has not answered for 2 s, does not count towards the majority that lets another start, unless the others can commit already.
  So a leader without a majority has to step down, and the election that follows calls the workers.
- A voter that has applied an entry of a later term than the others now commit in holds another history. It sets its files aside and is replaced, without ever starting etcd.

**Tests.** `NoStartGivesALeaderBackItsMajority`, `ADiskFromALaterTermThan…`, and `test_a_frozen_leader_does_not_lead_old_disks_and_late_voters_do_not_depose_the_next` with real etcd.

**Cost.** A voter that restarts while just four others are up waits for their leader to step down, up to 6 s, and for an election. Two status calls a second on each voter. Two more fields in `VoterState`.

A second tester showed that one slow answer, or an election among the others, let a late voter start. A voter that is ahead of most others now waits up to 10 s for them to commit:
`ADiskFromALaterTermWaitsOutTheOthersElection`. A start can cost that much more.

**What was left**, until [0925](0925-voters-compare-their-logs.md) mended most of it. If both histories end in the same term, or the others have no leader for those 10 s, as when all restart together,
a late voter could still win an election before it was replaced. etcd then stopped again, and the voters had to be rebuilt as in docs/control.md. No job was lost.
Waiting for ever is no cure: an honest voter that is ahead looks the same, and the others may need its vote.
