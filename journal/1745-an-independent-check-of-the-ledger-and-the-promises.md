# An independent check of the ledger and the promises

**Problem.** The ledger of [1630](1630-room-to-run-by-the-bankers-algorithm.md) had met faults only with jobs of one size and no pins. Five groups of the soak's faults, and its profile `default`, were due a run ([1555](1555-an-independent-check-under-faults.md)).

## Three deadlocks

We drew simulated clusters with two to five jobs of mixed sizes, some pinned, and then took a site away or shrank the disks. **In 9 of 48, the jobs waited for good,** and later uploads behind them. None of those jobs was acknowledged.

| who waited | cause |
|---|---|
| a long job that pins its matrix, and those that had given way to it | It has room for its parity from its commit on, so it took its own listing for a job ahead |
| long jobs, and a pin's commit that asked for room for parity | The upload held room, so the jobs were not stuck. It now gives way after a minute |
| a short job and long ones: 1 of 11 further draws, chosen for this | All share one clock for going ahead, and the long ones kept resetting it |

Each has a test that failed before. A pin's parity was also counted twice. With these mended, all of 120 draws and those 11 end.
So do 48 with dense load cases beside them: no pinned matrix was lost, and no acknowledged load case failed. 33 of the 48 load cases on mere caches were refused, before their commits.
In all of 60 draws, a patch's lost base was restored while one to three of eight workers crashed, paused or lost power.

**The ten minutes are somewhat weaker than at 4918b189,** by reading. A lone job always went ahead without room for its snapshots. But a pin that came after it had to fit beside that room, and now need not.
We left that. Either the job would wait for days until a pin ends, with all uploads behind it, or pins would wait at their commits and be sent twice.

## Runs

All seeds were new, and none was run again. The machine's load was 50 to 200 on 32 cores. No run had a wrong x, two answers for an id, or a lost acknowledged job.

| commit | run | seed | faults | acknowledged | x checked | alarms |
|---|---|---|---|---|---|---|
| 1bc3efcd | `small`: `room`, `uploads`, `one_copy`, `power` | 17451 | 7 | 470 | 510 | 26, all because our copy lacked a module of the C client. So `lose_piece` tested nothing |
| 1bc3efcd | `small`: `repair`, `members` | 17452 | 7 | 440 | 469 | 17, likewise |
| 1bc3efcd | storm | 17453 | 8 | 57 | 50 | none |
| c77a848f, mended | `default`, with 16 answers of n ≥ 4,000 | 17454 | 6 | 182 | 227 | none |
| c77a848f, mended | `small` | 17455 | 5 | 181 | 187 | **C4,** below |
| d967767b | `small`: `uploads`, `room`, with the C client | 17457 | 3 | 175 | 177 | none |
| 53bc3289 | the audit that the soak came from | 17456 | 7 | 79 | 58 | none |
| 53bc3289 | storm | 17458 | 14 | 58 | 52 | none |
| 53bc3289 | `small` | 17459 | 6 | 181 | 185 | none |

476 solves on held factors were answered. All 53 forged records raise their alarms, eight of them on held factors.
The simulation ran 50 seeds of each of its 25 campaigns at 1bc3efcd, and 80 more at d967767b. Three of the 3,250 failed.
One, 17567051 of `*Patched*`, was its client's mistake: that sent the chain's first job again, and not the one that the advice names. It is mended.

## Open

- **C4.** For 50 s, 7 of 16 workers were dead. Eight earlier jobs were solved meanwhile, but no new one, as the rule demands. The new ones waited for room on the nine disks of 80 MB that were left. We cannot say how much of that the machine's load caused.
- **Seed 17570042 of `*OnBadLinks`:** a site with two of four workers is mute for good, and an unacknowledged job waits for ever. By reading, its lost parts are asked for only while more than half of the workers are live.
- **Seed 17562041 of `*SixDigits`** is still at work after 600 s: two jobs on a Hilbert matrix each take four low-rank attempts of about 100 s.

## Tests that had been changed

| test | verdict |
|---|---|
| one connection fills any link | It had 23 round trips for 15. **Eleven of its twelve links have 15 again.** 10 Gbit/s over 300 ms has 21 |
| the bar never falls | The same assertions, with hold points. Its watchers give up after 600 s, not 120 |
| the verdict need not solve `unsupported-*` where LAPACK does | Weaker, and right: they are singular |
| the broadcast | The same faults, on whole clusters. A worker may send 2.5 times what it gets, and a time replaces the bound on depth |
| a straggler; a silent worker in the trial of paces; a refused sender of the same run; `--stay --only-missing`; B after a singular `?gesv` | They follow behaviour that was changed on purpose |
| the retry of a paused job; Ctrl-C at 2 Mbit/s | Stricter |
| the simulation's two sites, refused bases and operator | As strict |
| the cluster tests' turns | At least as many run at once as before |

**Not run:** `grind`; the groups `generations`, `voters` and `links`; eight of the 23 ordinary faults in the soak; separate machines. The soak has no expiring tokens, stand-ins or rounded numbers, and its jobs are too short to wait for room to run.
