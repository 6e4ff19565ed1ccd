# An independent check of the new solve: its tests, its phases and an audit

The upload and the low-rank solve were redesigned between 24f04b1d and cecd6f25. An independent check read every changed test and the new distributed phases, and then ran the simulation and both soaks on fresh seeds.
The machine was shared throughout, at loads of 30 to 140 on 32 cores.

## Found and fixed

**A job hung until it counted as stalled, for 600 s** (d13760e6). Seed 50130 of `*OnOneCopy` showed it. A worker said at the roll call that it had the analysis, and restarted before it was prepared.
Since all had claimed the analysis, nobody was sent it, and that worker's strips waited for it. The first fix asked the workers again only if all had claimed it. By reading, that left the same kind open:
if some lacked it, the restarted worker got it too, and then stood for columns that it no longer had. Now one that claimed it is never sent it, only asked whether it still has it.
`AWorkerThatRestartsDuringTheRollCallIsNotTakenToHaveWhatItHad` hung on two of its three seeds before the fix.

**Skeleton rounds took workers far over their memory.** A host fetches all of its rows and columns before its first check for room. Peaks of anonymous memory, on four workers with `--method low-rank`:

| matrix | a worker's memory | with rounds | without |
|---|---|---|---|
| `random` 13,000, at a load of 130 | 490 MB | 1,583 MB | 269 MB |
| `random` 7,000 | 420 MB | 271 MB in the rounds | |
| `dam` 20,000 | 1,000 MB | 236 MB | |

The first is 17 times a worker's share of the compressed matrix, and the second 7 times. The likely cause of the difference is that stalls woke the spare hosts; that was not measured. If all four hosts of every task begin it, the sum is 18 times.
So rounds now begin only if that fits in three quarters of the memory. The other option was to bound the bytes in flight. It would keep the rounds on tight clusters, but it slows the step whose latency the design hides, and it was not built.
The rule is not applied again once rounds have begun, and knows nothing of other jobs on the same workers.

**A float32 matrix that 24f04b1d had stored passed for float64,** so a load case on a floating body got an x. This check saw it on a real upgrade; 468cb418 had just fixed it.

## The tests that were changed

Two had lost more than they needed to, both in the simulation.

- Once a skeleton task's input had been altered, only the answer was judged. That is just where two histories could mix. `SealedRounds` now judges such attempts by their digests: every sweep must use the factors that the epoch's links have sealed, and every panel must follow on those links.
- Any second attempt was excused in a world that might alter numbers. Now only the verdict that a task gave other numbers is, and only if that attempt's numbers were altered.

`rounds.twins_disagreed` ran on 2 of 80 seeds. The new campaign `*TasksDiffer` reaches it on 11 of 30, and demands it and `rounds.passed_on_tiles` on three. With the three checks of digests taken out of `lu/skeleton/tasks.cpp`, two of its seeds fail.

These stay weaker than at 24f04b1d:

| test | what is no longer checked | why |
|---|---|---|
| the simulation, after altered rounds | the bits of the root's panels and of the slabs' sweeps | no reference has those inputs |
| the simulation's attempts | a second one, if the sequential reference's rounds are too rough too | the ladder is meant to do so |
| `PassAuditor` | that a product is in the matrix's own scales. Those of any analysis in the run will do | scales are mended now. The answer is still checked in extended precision |
| `RecordedLowRankRunsAreWithinAFifth` | the accuracy of the predicted solve. A constant was fitted to its one run | the earlier runs were of the old method |
| `MultipliesRowsToWorkingPrecision` | the last digits of \|A\|\|x\| for over four columns | it may be only too low, which makes the gate stricter |
| `HaveTheSameBitsWhateverIsMultipliedBesideThem` | that a column has the same bits in a wider X | the kernel depends on the width |
| `OftenConvergesInFp32…` | one order, at which the error cannot be measured | it failed at 24f04b1d on this processor |
| `Neighbours.AreEachRowsLargest…` | every row of a large matrix. It takes about a hundred | it has more families instead |

The forward error's upper limit is now a multiple of Skeel's bound. It is about as tight as before, and the lower limit, which protects users, is unchanged. The other changes follow new interfaces, or are stricter.

No fuzz target reached the skeleton rounds, the fine copy or sketched runs, since the stories' jobs are too small for them. `packed_rounds` now does, and compact numbers too: 24,330 runs under ASan and UBSan found nothing.
The new messages themselves, as against their payloads, are still in no story.

## Earlier data

A cluster of 24f04b1d was killed with two low-rank jobs at step 4 and two solved, one of each complex. The new program resumed both from step 4, and solved eight load cases, half of them transposed, with the old factors.
35cd599 was not run: its code for these formats is that of 24f04b1d.

## The audit

| at | what | seeds | result |
|---|---|---|---|
| a4974c86 | simulation: rounds, differing tasks, one copy, many right-hand sides, low rank, before the acknowledgement | 50001 to 50200 of each | the hang above; 1,199 kept every promise |
| d13760e6 | simulation: rounds | 60001 to 60400 | seed 60361 stays paused: it has lost many coordinators, and one of three workers is gone. By the code, that is [bug 38](0638-a-harmless-job-is-paused-for-good.md) |
| a4974c86 | soak, `small` | 9101 | 8 faults, 1,436 calls, 57 answers checked; all hold |
| a4974c86 | soak, `light`, with the faults of `one_copy` and `uploads` | 9103 | 5 faults, 1,260 calls, 91 answers; all hold |
| a4974c86 | a second, separate soak, `grind` | 9102 | 12 faults, 875 calls, 37 answers; **C2 broken once** |
| d13760e6 | both soaks | 9104, 9105 | void: they were squeezed onto two cores, and stopped unchecked |
| 89569a19 | soak, `light`, on two cores | 9106 | 4 faults, 498 calls, 37 answers; all hold |
| 89569a19 | simulation: the same six campaigns | 70001 to 70030 of each | all 180 kept every promise |

In the first three soaks, 17 levels of rounds were closed and 33 fine copies made. None of 16 earlier bugs of uploads, acknowledgements, changing files and recovery has come back; three of their cases had to be adapted to today's interface.
The soaks were short, and the `default` profile and the storm were not run.

**C2.** Seven of sixteen workers were wiped as a job's rounds ended, after a blackout. It reported 32 s as lost, with a budget of 15 s. Its ordering, compression and rounds had taken 27 s on the starved machine; it kept the analysis, and compressed again for 4 s.
The figure is too high, since it is a share of all the time ever spent in loading, waits for dead workers included. By reading, it is too low once the root is planned, because the strips are then counted against the root's steps.
The gap behind it is real, and was there at 24f04b1d, unreported: nothing is saved before the first panels, so a job whose first phases take longer than the budget can lose more. It stays open, and [the promises](../docs/promises.md) now say so.

## By reading only

- If every worker that had a group's factors is lost in an epoch without strips, a shelf's holder that is asked by its partner does not try the shelf's other holders. A helper could then wait until the job counts as stalled.
- The origin's digest covers the tiling, but not the scales or the ties. Two analyses that differ only in those would be taken for one. The gate would still refuse a wrong x.
