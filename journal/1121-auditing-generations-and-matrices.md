# Auditing generations and matrices

The control plane, the uploads and the matrix's record were new, and the soak had no fault, story or rule for what they promise.
[The list](../tests/audit/promise-list.md) got G1 to G7 and M1 to M6. The soak got four faults, six stories and five rules.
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

## An independent check after the last fixes

Each ran once at 904e0772, with `--seconds 150`, on six cores of a busy machine. The first three are the audit of 0cc5034 again.

| run | seed | faults | jobs acknowledged; answers checked | alarms |
|---|---|---|---|---|
| `small` | 208471 | 7 | 84; 54 | none |
| `grind` | 208472 | 9 | 87; 57 | none |
| `default` | 208473 | 5 | 78; 56 | none |
| soak, `generations` | 208474 | 4 | 110; 82 | none |

In the soak the cluster served again by itself after 7 to 10 s. The rules caught all 37 forgeries of the `small` record.
The simulation's 17 campaigns kept every promise on the fresh seeds 5100000 to 5100039.

The tests that changed after 02b964a0 were checked by reading. Their earlier failures were not reproduced.

| change | verdict |
|---|---|
| `disk_mb` in the test of alerts | The test was wrong: it demanded no alert, and a disk with less than a tenth free deserves one. Its assertions are the same. |
| `disk_mb` in the test of `may-stop` | The test was wrong: a worker that is down with a cache's last copy must not be let go. Its assertions are the same, and a unit test covers that objection. Second copies go below half a disk free or 16 GiB, whichever is less, so a large disk must be much more than half full. |
| the simulated operator's `recover --without` | It excuses no stall under a covered fault. It runs only once a site with more than half of the workers is lost for good, which needed an operator already, and it names only that site's workers. No check was relaxed. |
| a vanished upload in the simulation; late senders; the fork in a handshake; the client's memory; units; the soak's rules | As strict, or stricter. |
| float16 is no longer among Python's forms | It is refused now. The changelog says so, and the refusal has a test. |
| a table's first column is 1, 2, 1 in place of 1, 2, 0 | The old column is now refused as possible row numbers. The test is of delimiters, and is as strict. |
| the test of a worker that counts no pages is deleted (68a79ade) | Its subject is gone. Workers of 35cd599 already report their pages. |

A reading of the changes to `src/` and `clients/` after fbff9695 found no broken promise, and one weakness.
`FolderDisk::space` reports no free space if it cannot ask the file system, and `VoterFiles::make_room` then deletes the voter's old database as if the disk were full.
At worst that costs checkpoints and unacknowledged uploads, as any loss of the voters' disks does.
