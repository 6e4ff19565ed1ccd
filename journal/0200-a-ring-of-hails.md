# Heartbeats leave etcd

**Problem.** Voters share workers' cores, and on 64 machines their hosts computed 1.5 to 2 times more slowly. `bench/run upkeep`
showed etcd's leader at 15 to 18% of a core and followers at 5 to 8%, with 16, 64 or 256 workers, idle or not. The supervisor took
0.5%. The cause was 19 to 39 writes a second, nearly all heartbeats, and raft's own heartbeat every 100 ms. The earlier remedy,
beating less often in a large cluster, had made a dead worker take 16 s to show as down, and still meant 90 writes a second at 1,000.

**Options.** Only the last was built.
- *Still rarer heartbeats.* Eight writes a second would notice a death after two minutes at 1,000 workers.
- *Leases.* No write for a renewal, but each one goes to the leader, and 0050's reasons against them stand.
- *Relays that write for twenty workers each.* Still 50 writes a beat, and a second kind of failure.
- *A ring.* Each worker hails the next twice a second. A worker that is not hailed for 3 s writes heartbeats as before, and its
  watcher marks it down only if those stop too, by the same conditional write. Only the coordinator always writes. The others read
  a nearby voter, and take a rising revision as the sign of a quorum. If it does not rise, they write, which is the old test.

It is one design for every size, so the simulation's small clusters exercise it. No safety decision changed: liveness and the
quorum view were hints before too. Raft's heartbeat is now 300 ms, with the same election timeout.

The dispatcher polled 20 times a second, which alone kept an idle coordinator above 2%. It now polls 2.5 times, and eagerly after
the news of a job. A job's coordinator takes 200 polls' answers a second instead of 1,000.

**Measured** with 64 workers on one busy machine, one run each, % of a core:

| | etcd, median / most | coordinator's process | writes a second |
|---|---|---|---|
| idle, before | 7.7 / 18.3 | 2.8 | 38.9 |
| idle, after | 2.6 / 3.5 | 1.0 | 2.3 |
| in a job, before | 7.6 / 17.5 | 9.3 | 37.9 |
| in a job, after | 3.0 / 4.3 | 6.0 | 10.2 |

[docs/scaling.md](1728-past-runs-from-16-to-1000-workers.md) has the other sizes. Whether the voters' hosts now compute as fast as the others has not been
measured apart from the other changes.

**What failed.**
- A watcher whose ward is silent hails those behind it too. At first any hail counted as being watched, so a worker behind a broken
  link stayed out of etcd and was marked down. `BrokenLinksBetweenWorkersMarkNobodyDown` found it in all eight seeds.
- With 256 simulated workers, many "corrected" their clocks by 4 s after an election had held up one of the coordinator's beats.
  A correction now takes two looks.
- The quicker start exposed an old flaw: just after a wiped restart, `farsolve cluster` could call the protection complete before
  any warden had looked. A test then wiped a second minority and lost a result. A restarted worker had also sent its alert before it
  had read the roster, and so only to itself.
- Switching off gRPC's window probes and reading disk figures only after a change gave no gain that one run each could show:
  3.9% before and 5.1% after, for one voter of 256 workers at a load average near 100.

**What is left** at 256 workers and more is 32 reads a second at each voter. Fewer would show a lost site later than 8 s.
