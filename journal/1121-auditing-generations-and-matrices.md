# Auditing generations and matrices

The control plane, the uploads and the matrix's record were new, and the soak had no fault, story or rule for what they promise.
[The list](../docs/promise-list.md) got G1 to G7 and M1 to M6. The soak got four faults, six stories and five rules.
It had also thrown away the answer to its own question whether the cluster came back by itself. That is now a rule.
The storm's default faults stay as they are, since a new one would change what the tests' seeds mean.

## What was found

**A load case on an upload that broke off was exit 2.** An earlier soak had raised E1 for it, and that was taken for a gap in the rule. But the input was good,
and a blackout had broken the upload off. Had the blackout lost the upload's record, the same command would have got exit 5, which the manual promises for every matrix that is not stored.
Exit 3 would have clients wait for an upload that nobody may ever finish. So it is exit 5 now, and the rule stays.

**A matrix whose time was over stayed on the disks for a random time.** `Matrices.APinOutlivesAMinorityAtItsAcknowledgementAndThenFullDisks` allows 200 s, and failed.
No write marks that moment, so only the collectors' routine questions noticed it, after ten minutes in the mean for an old bucket. The coordinator now lists the matrices every
two minutes, and tells the workers. The test is unchanged.

**Seed 1120004 of the simulation never ended,** in three of its scenarios. A site with six of eleven workers was lost for good, and a power cut came before any of them was removed.
Five of eleven rightly found no generation, and the reply says to use `recover`. The simulated operator only repeated `remove`. It now gives those workers up, and the seed passes.

**An alarm of L2 was the recorder's.** A frozen client died of SIGHUP in the second in which the shell that had started the soak ended. A stopped `sleep` does the same, unless it has a session of its own, as the clients now do.

**Open, and only by reading:** `drain` and `remove` ignore a failure to have their change confirmed by the workers. If the voters' disks are lost just then, a drain that was reported as done can be forgotten.

## The runs

Each ran once, on 16 workers (the storm on 8), on 32 cores with a load average of 70 to 210. The first three have the ordinary faults, stories and rules of 0cc5034, with `--run` added.

| commit | run | seed | faults | jobs acknowledged; answers checked | alarms |
|---|---|---|---|---|---|
| 10ed8be9 | `small` | 108471 | 7 | 117; 86 | none |
| 10ed8be9 | `grind` | 108472 | 9 | 62; 44 | none |
| 10ed8be9 | `default` | 108473 | 5 | 52; 32 | none |
| 10ed8be9 | soak, `generations` | 112001 | 4 | 101; 77 | none |
| 953497fe | soak, `voters power uploads` | 112002 | 8 | 176; 133 | none |
| 953497fe | soak, `generations` among wipes and splits | 112003 | 13 | 153; 118 | the L2 above |
| 536e832b | soak, the ordinary faults | 112004 | 14 | 334; 270 | none |
| 536e832b | storm, with `restart_voters` | 112005 | 15 | 71; 56 | none |
| e6deacd2 | soak, `generations` among wipes and rollbacks | 112006 | 12 | 183; 143 | none |
| e6deacd2 | soak, `tight_disks lose_two_links dead_disks drain_half retire` | 112007 | 5 | 175; 150 | none |

In the soaks the cluster was seen to serve again, with no operator, 7 to 34 s after healing. That includes a wait of 5 s before the first look.
