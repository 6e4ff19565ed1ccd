# An independent check of the new paths under faults

**Problem.** Models, patches, sweeps, batches and relays had met faults mostly on their authors' seeds. The soak sent no models, patches or sweeps, and its new bad-link faults had never run.
It now has a user who sends chains of patches, and one who sends models and sweeps. numpy builds each of their matrices again, but for `dam`.

## Runs

All seeds were new, and none was run again to make it pass. The machine's load was 30 to 200 on 32 cores. The largest n in a soak was 1,500.
No run had a wrong x, two answers for an id, or a lost acknowledged job.

| commit | run | seed | faults | acknowledged | x checked (of models, of patches) | alarms |
|---|---|---|---|---|---|---|
| 4c580100 | soak `small`: bad links, a slow disk, a flapping site, a wipe, a blackout | 9101 | 8 | 305 | 249 (20, 12) | none. A bug of ours left its finished sweeps out of the record |
| b4fcd45c | soak `light`, with three clients for each new user | 9102 | 9 | 262 | 208 (81, 24) | none, but its messages showed bug 3 |
| b4fcd45c | the audit that the soak came from | 9103 | 10 | 76 | 50 | C2, below. Three of L2 were only etcd's lines on refusing another generation |
| aaaaaf39 | storm: `bad_link`, `slow_disk`, `flapping_site` | 9104 | 14 | 106 | 94 | none |
| aaaaaf39 | storm | 9105 | 20 | 131 | 116 | none |
| aaaaaf39 | soak `small`: `one_copy`, lost and damaged voters, links | 9106 | 9 | 600 | 515 (77, 27) | none |
| 26b441dc | soak `light`, as before: kills, pauses, a cut, wipes, damage | 9107 | 11 | 379 | 317 (122, 27) | none |
| 26b441dc | storm | 9108 | 17 | 87 | 74 | none |
| 26b441dc | the audit that the soak came from | 9109 | 5 | 67 | 42 | none |

The simulation ran 3,900 seeds from 7100001 on, over those four commits: at least 50 of each of its 23 campaigns, and about 1,000 each for patches and models. 16 failed.
The disks that 24f04b1 wrote open whole, and are now in the tests beside those of 35cd599.

## Mended

| | seen | cause |
|---|---|---|
| 1 | **A worker aborted,** on patch seeds 7301042, 7301098 and 7301146 | A job that borrows factors made lost pieces of the base's fine copy again, from its own rows. Those are longer if the patch appends, and are other numbers in any case. It now does without the copy |
| 2 | A model that no disk had stalled for 600 s at a time, and was not paused for its input: seeds 7100024 and 7100045 | The survey asked again for ever, so the epoch never ended |
| 3 | A sweep exited with `vector::_M_range_check` | A plan's endpoints and homes came from two readings of the workers, with a wait between. Exit 3 hid it from every rule, so the soak now has one for such errors |

The 80 seeds that CI runs of either campaign met none of these.

## Open

- **A patch whose cached base loses parts before the acknowledgement** is told to send A itself. Under the same id that is exit 4, since the id is bound to the patch. Seeds 7400097, 7400167, 7400229, 7400412, 7400413, 7400422 and 7400539.
- **`lost_work_s` was 17.8 with a budget of 15.** The job was not yet acknowledged, and lost its quorum while ordering. The figure is wall time, and 9 s of it had gone into noticing a cut and waiting for parts.
- **Seed 7202041 of `*InTheEnd` waits 33 minutes,** with two of five workers gone. That is the wait of [1530](1530-keeping-the-ten-minutes-or-refusing.md). With a longer limit, tried only for this, the job is solved.

Three seeds fail by the simulation's own mistakes. We loosened no rule for them.

| campaign | seed | the simulation |
|---|---|---|
| `*OnBadLinks` | 7302185 | demands two sites of a job that is solved and not acknowledged |
| `*Patched*` | 7400006 | expects a patch to be accepted whose base was rightly refused |
| `*Computed*` | 7401036 | cuts off a site with four of seven workers for good, and then the power. That is not covered |

## Tests that had been changed

| test | verdict |
|---|---|
| the simulation excused any failure of a cross attempt | **Tightened:** its replayed factors must be too rough. `scattered` and `incompressible` are still not judged |
| a load case across rebuilt voters; a file that changes | each covered only one of the two routes. **Both are covered now** |
| the two expected failures of the budget, on small disks and mixed workers | what they had also asserted was lost: the job is solved, and restores no other kind's snapshot. **That is back.** Nothing asserts the budget there (X26) |
| the harmless job that looks deadly | **weaker:** a retry after half an hour, not at once |
| fairness, in the scheduler's test and the day's benchmark | **weaker,** with the promise: jobs that ran before a light user came no longer count, nor, in the benchmark, those that start within 0.5 s of theirs |
| borrowed factors may be lost without a reason | **not judged** by the auditor of losses |
| one more attempt after growth; systemd's exposure; two signatures' lengths | **weaker.** None is a fault test |
| lone attempts, passengers' products, the aim at the scales, the audit log's route, the killed sweep, a result read through a live worker, a stray part, the metrics' labels | as strict |

**Not run:** the profiles `default` and `grind`; the groups `repair`, `members`, `uploads`, `room` and `power`; forged records for the new rules; separate machines. The soak does not lend patched matrices.
