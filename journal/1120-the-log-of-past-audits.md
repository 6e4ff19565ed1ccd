# The log of past audits

These are the runs of [the audit](../tests/audit/README.md) up to 35cd599, before generations, runs and the matrix's record.

## The finished system, on separate machines

Sixteen one-core machines in four sites, 25 to 40 ms apart, with the voters on workers' machines and the default settings, so with TLS and tokens.
The clients had a machine of their own, with no delay. A power loss dropped every write that had not been synced. The faults came from scripts that
are not in the tree. Each run was made once, on fresh disks, with `scripts/audit load DIR --seed S --seconds T`, `final DIR --readers 2 --patience 240` and `check DIR`.

**The first run failed.** It found two faults of the service, which cost time and no job or answer. The second followed [their fix](0327-the-resolver.md).

| | 9cce97a, seed 80517, 2,730 s | 10afaed, seed 90211, 874 s |
|---|---|---|
| **faults** | 86 | 20 |
| power lost: everywhere, at a site, on one machine | 10, 4, 4 | 2, 1, 0 |
| a site cut: both ways, one way; one pair of sites; two against two | 10, 5; 4; 4 | 1, 1; 1; 3 |
| killed: some nodes, 7 workers and 3 voters, the coordinator, a worker during a cut | 4, 4, 4, 11 | 0, 2, 1, 1 |
| paused: some nodes, the coordinator, every node in turn for 2 s | 4, 4, 5 | 1, 0, 0 |
| wipes (workers' and voters' disks) | 5 (29, 9) | 3 (12, 9) |
| roll-backs (the same) | 4 (2, 10) | 3 (20, 9) |
| **requests** for jobs; about accounts | 11,279; 1,843 | 4,375; 804 |
| jobs acknowledged; seen solved, cancelled, refused as singular | 656; 576, 36, 18 | 270; 232, 15, 9 |
| ids sent with different data | 214 | 88 |
| answers checked with numpy; complex, several load cases, on a stored matrix | 570; 107, 85, 45 | 231; 43, 37, 18 |
| of those, resumed in mid-factorisation | 47 | 21 |
| of those answers, the heavy user's; resumed in mid-factorisation; the largest n | 50; 22; 13,133 | 16; 11; 13,771 |
| recoveries; the largest `lost_work_s` and `recovery_s` | 321; 29, 123 | 111; 32, 114 |
| requests to a worker without a quorum; faults that `resumes.advances` judged | 623; 12 | 435; 3 |
| the intruder's tries; shares; revocations; submissions refused by a quota | 1,409; 50; 40; 38 | 570; 18; 24; 11 |
| seconds until a wiped or rolled-back voter voted again, by its log | 6 to **294** | 2 to 13 |
| **violations** of Saved, Right and Once, and on users and the command line | 0 | 0 |
| `resumes.rejoins` | **3** | 0 |
| `resumes.advances` | **4** | 0 |
| the other rules of Resumes; nodes that ended by themselves | 0; 0 | 0; 0 |

In the first run:

- Two workers hung with a spinning thread, for three and five minutes, until a later fault restarted them. No rule saw it; `resumes.rejoins` was written during the run.
- Wiped and rolled-back voters stayed out for minutes, so a later fault that is covered cost the quorum. That broke `resumes.advances` three times, and `resumes.rejoins` once.
- The fourth `resumes.advances` is a false alarm. The nodes' logs show five jobs solved during that fault, but no client watched one across it.
- Of 14 planned losses of disks, five struck nothing, and three only voters. No more workers lost their disks than `farsolve cluster` allowed, and under this
  load it often allowed none. During and after faults it called up to 4,665 blocks unreadable, and at the end still 13. Every job ended all the same, and every result was read.
  The figure then counted caches, abandoned uploads and the remains of interrupted puts ([journal 0402](0402-protection-from-the-job-table.md)).

**The second run broke no rule, but it is a third as long,** and its faults were chosen by hand to repeat what had gone wrong. The first run had two spinning workers in
45 minutes, so 15 minutes without one prove little by themselves.

## Counts of the storms

Ten storms (seeds 1 to 10, 44 minutes of faults, 8 or 16 workers, on a heavily loaded machine) broke no rule.

| | |
|---|---|
| faults | 302 |
| requests | 8,976, of which 1,573 exited 3 |
| jobs acknowledged | 814; seen to end: 685 solved, 56 cancelled, 27 refused as singular; 75 were deleted |
| ids sent with different data | 179 |
| answers | 2,788 read, 680 distinct, each checked with numpy |
| recoveries | 171 |

Two more at a8aa971 (seeds 101 and 102: 77 faults, 339 acknowledged jobs, 282 answers checked) broke none either.

Two more ran at ab260d4, after work stealing, the ring of heartbeats and the new scheduler. Each ran once, beside the other and the test
suite, as `scripts/audit storm DIR --seconds 520` with these options:

| | `--seed 2111 --workers 16` | `--seed 2112 --max-n 8000` |
|---|---|---|
| faults | 65 | 56 |
| `kill`, `restart`, `kill_everything`, restarts during a recovery | 3, 9, 3, 6 | 2, 9, 3, 3 |
| `short_pause`, `long_pause`, `zombie_coordinator` | 3, 3, 3 | 3, 3, 3 |
| `cut`, `cut_one_way`, `flap`, `split` | 3, 3, 12, 3 | 3, 3, 12, 3 |
| `wipe`, `wipe_after_acknowledgement`, `roll_back` | 2, 3, 3 | 3, 2, 1 |
| `corrupt`, `full_disk` | 2, 4 | 1, 2 |
| requests | 3,615 | 2,450 |
| jobs acknowledged; solved, cancelled, refused as singular | 364; 309, 20, 18 | 234; 186, 24, 10 |
| answers checked with numpy | 305 | 183 |
| recoveries; the largest `lost_work_s` | 104; 6.0 | 89; 5.2 |
| solved with n ≥ 3,000; of those, resumed in the second half | 0 | 54; 17 |
| regular systems that took a second attempt; because of a fault | 15; 0 | 9; 0 |
| rules broken | none | none |

The second attempts were counted apart from the checker. All 24 were `twin-rows` going from FP32 to FP64. The 11 of them that had
a recovery took the same attempts on a cluster without faults.

In the second storm one more user, with a record of its own, solved 18 `random` systems in FP64 with n from 4,000 to 8,000, the case of
[journal 0163](0163-replays-to-the-last-bit.md). It deleted them after reading, to spare memory. They had 11 recoveries, four
jobs resumed in their second half, and each took one attempt and broke no rule. The largest `lost_work_s` was 6.8.

### With encryption and tokens

Two more ran at e9ec199 with the default settings, so with TLS, tokens and an intruder. Each ran once, as
`scripts/audit storm DIR --seconds 540`. They shared ten cores of a busy machine with each other and with the race below.

| | `--seed 50713 --workers 16` | `--seed 50714 --max-n 5000` |
|---|---|---|
| faults | 63 | 61 |
| `kill`, `restart`, `kill_everything`, restarts during a recovery | 3, 9, 3, 7 | 3, 9, 3, 5 |
| `short_pause`, `long_pause`, `zombie_coordinator` | 3, 3, 3 | 3, 3, 3 |
| `cut`, `cut_one_way`, `flap`, `split` | 3, 3, 12, 3 | 3, 3, 12, 3 |
| `wipe`, `wipe_after_acknowledgement`, `roll_back` | 1, 3, 3 | 2, 2, 2 |
| `corrupt`, `full_disk` | 1, 3 | 2, 3 |
| requests | 1,660 | 1,886 |
| jobs acknowledged; solved, cancelled, refused as singular | 158; 130, 16, 5 | 180; 149, 11, 9 |
| of the solved: complex, with `--matrix-of` | 35, 11 | 43, 13 |
| ids sent with different data | 27 | 52 |
| answers checked with numpy (the other solved jobs were deleted unread) | 129 | 147 |
| recoveries; the largest `lost_work_s` | 84; 6.4 | 71; 7.5 |
| regular systems that took a second attempt, all `twin-rows` found ill-conditioned | 4 | 4 |
| requests that `resumes.paused` could judge | 11 | 1 |
| the intruder's requests; those for another's job; own answers checked | 636; 310; 32 | 577; 260; 38 |
| rules broken | none | none |

### With several users

Two runs had the users of `load` (`--max-n 1500 --heavy-n 4000`) on a local cluster of 16 workers with `disk_mb=650`, under a storm's faults
but `corrupt` and `full_disk`, and one cut of 55 s. A script that is not in the tree joined the two. Both runs went wrong through
[the audit's own mistakes](0330-an-audit-with-an-office.md).

| | seed 71301, at 33930b8 | seed 71302, at 9cce97a |
|---|---|---|
| minutes; faults | 11; 69 | 15; 94 |
| jobs acknowledged; answers checked with numpy | 471; 415 | 663; 575 |
| recoveries; the largest `lost_work_s` | 115; 7.2 | 136; 8.1 |
| rules broken | **five**, since the faults' script read and cancelled others' jobs as an admin | none; the faults' script crashed, and all nodes were restarted for `final` |

### One id, two stored matrices

Until a8c8b07, a commit with `matrix_of` could be solved on the matrix that a rival named for the same id. A script, which is not in the
tree, raced two clients of one user on four workers, with n = 48 and no faults. It checked each x against the A and b of the client that
was acknowledged.

| | program | ids | acknowledged | wrong answers |
|---|---|---|---|---|
| the upload's claim has [lapsed](../docs/design.md#the-store); during the commit the rival names the other matrix, and then the first again | before the fix | 80 | 62 | **23** |
| | e9ec199 | 201 | 128 | 0 |
| no lapse: that race, a single rival creation, and two whole submissions over HTTP or by `submit` | before the fix | 133 | 126 | 0 |
| | e9ec199 | 240 | 219 | 0 |

No id was acknowledged to both clients. Where neither was acknowledged, the commit got a 503 and the job stayed `uploading`. The claims were made to
lapse with `disk_mb=300`, `upload_expiry_s=300`, large uploads that wait for room, and 15 idle seconds before the commit.

### Starting before the acknowledgement, and the low-rank method

Local clusters of 16 workers, with `defer_parity_from_n` and `low_rank_from_n` lowered to 600 (200 in the storms) and a short `upload_expiry_s` (but in the first storm). Each run was made once.
The *aimed* ones came from a script that is not in the tree. Beside two other users, it sent systems of up to n = 5,500 whole, by rows, from a pipe, from Python and as load cases.
In a chosen phase, or at the acknowledgement, it wiped or rolled back 7 workers, or killed, paused or cut. It also killed or froze the clients, and sent other data under their ids.

| commit | run | minutes | faults | jobs acknowledged; answers checked with numpy | violations |
|---|---|---|---|---|---|
| c19ad21 | aimed | 7 | 14 | 130; 115 | **1**: a frozen client took another submission's acknowledgement for its own |
| c19ad21 | that case, for eight clients | 2 | 2 | | **8**, three of them **another system's x with exit 0** |
| c19ad21 | races with no frozen client | 2 | 1 | | **1**: an early `commit` took an abandoned upload's rows, and solved a mixed matrix. See [what it takes now](../docs/submitting.md#a-matrix-from-many-machines) |
| c19ad21 | aimed, with no frozen client | 10 | 24 | 231; 195 | 0 |
| 4292984 | storm, seed 9101 | 7 | 47 | 346; 240 | unfinished: stopped before the last reads, while the audit waited for an id that had come free. No other rule broke |
| 0447449 | the eight clients, and two senders that stay | 2 | 2 | | **2**: the senders exited 0 when other rows were acknowledged |
| 0447449 | aimed | 11 | 25 | 281; 246 | 0 |
| 4829d38 | those ten, and seven more, two of them in C | 3 | 4 | | 0 |
| 4829d38 | storm, seed 9102 | 4 | 34 | 190; 154 | 0 |
| 4829d38 | aimed | 6 | 11 | 103; 93 | 0 |

The script raised other alarms, which were read and found to be within the promises. Seven were its own mistakes about refused and deleted ids. Four times `solve` returned a right x
for a job that [stayed unacknowledged](../docs/design.md#the-upload). Once `unsupported-noisy` (n = 648, random loads) passed the gate, with a warning that no digit may be right.

### Earlier runs on separate machines

These had one user and no encryption. Sixteen one-core machines in four sites, 25 to 40 ms apart, with the voters on workers' machines, and six users on another
machine (`--max-n 4000`). A power loss dropped every write that had not been synced.

| | 31 minutes at bb3eb67 | 7 minutes at a8aa971 |
|---|---|---|
| power lost: everywhere, at a site, on one machine | 9, 6, 7 | 3, 2, 0 |
| disks wiped, rolled back (one machine or a site) | 5, 1 | 1, 1 |
| a site cut: both ways, one way; one pair of sites; two against two | 10, 4; 1; 5 | 1, 1; 1; 1 |
| pauses, clocks moved by hours | 8, 3 | 1, 0 |
| requests | 12,632 | 2,395 |
| jobs acknowledged | 1,290 | 244 |
| answers checked with numpy | 1,098 | 201 |
| recoveries | 144 | 26 |
| rules broken | none | none |

In the long run, 38% of the submissions asked for all sites, and most others were small enough to run inside one.

A build with its own fsyncs removed failed after one power loss everywhere: `saved.ends` for 15 of its 16 acknowledged jobs, and
`saved.recovers`. Its voters no longer trusted their disks, and 211 blocks were unreadable. The other planted bugs are in
[journal 0140](0140-planted-bugs.md).

## What the soak's faults and stories found first

| group | fault | | alarms at 0cc5034 |
|---|---|---|---|
| `repair` | `dead_disks` | four workers' disks fail every read and write, and the processes live on | S3 |
| | `scanner_away` | three workers return with empty disks while four others stand still | S3 |
| | `wipe_in_outage` | four return with empty disks, and wait 70 s for a quorum | S3 |
| `voters` | `flip_key`, `flip_state` | a bit flips in a solved job's key, or its state, at one site's voters | S2, S3, O1, O3; O2, L1 |
| | `flip_in_blackout` | so does an unfinished job's `transpose`, while all nodes are down | R4 |
| | `lose_last_writes` | behind a cut, three voters lose the last second before a blackout | S2, O3 |
| | `empty_workers_first` | rebuilt voters and empty workers start first, without `founding_workers` | S2, O1, O3, I4 |
| `members` | `drain_sites`, `drain_half` | three sites or half of the workers drain, and a minority is wiped | S1, S3, L1; S3, L1 |
| | `grow` | six workers join, and a minority of those that count is wiped at once | S3 |
| | `retire` | a worker is drained and removed, and six others are wiped | none |
| `uploads` | `lose_piece` | the holders of a corrected piece are down at the commit | R4 |
| | `free_id` | an id comes free, and the next commit comes ahead of its sender. Not with `default` | R4 |
| `links` | `lose_link`, `lose_two_links` | the coordinator's site loses its link to one other site, or to two | none; C4 |
| `room` | `tight_disks` | there is room for one large job, which is refused for a NaN and sent again without | Q4 |
| `power` | `power_cut` | all nodes lose every write that is still in the page cache. It needs loop devices and ext4 | none |

| story | | alarms at 0cc5034 |
|---|---|---|
| `pieces` | the C library hands over columns, tiles or rows, at times after a run that died | none |
| `pieces_and_a_rival` | another matrix with the same b is submitted between its flush and its commit | O3, R4 |
| `abandoned_rows` | a submission breaks off, and only half of the next model is sent before a commit | R4 |
| `mixed_units` | transposed jobs whose equations have very different units, checked in extended precision | R2 |

## Runs of the soak

**At 0cc5034, two of the three profiles failed.** Each ran once for 600 s, with only the ordinary faults and stories, on 32 cores with a load average near 100.

| | `default`, seed 71001 | `small`, seed 71002 | `grind`, seed 71003 |
|---|---|---|---|
| faults; aimed | 17; 8 | 19; 8 | 25; 3 |
| requests | 3,950 | 4,143 | 3,264 |
| jobs acknowledged; answers checked with numpy | 215; 155 | 285; 228 | 144; 102 |
| recoveries | 97 | 165 | 264 |
| violations | **O3, once** | **O3, four times; E1, once** | none |

All five of O3 are one bug: `commit` succeeded on a rival's matrix that had the same b. The E1 is [new](0711-a-sender-after-rebuilt-voters.md):
while the voters were rebuilt, two senders that stay exited with 5. The alarms in the tables above come from [short runs](0710-the-soak.md) with `--once`.

**At 50e9911, after the first fixes, the three profiles broke no rule, and one of five runs of the other faults did.** Each ran once, on 32 cores that other work shared.
The profiles ran one after another for 600 s, in the form that the soak had at 0cc5034: the ordinary faults and stories, and the same rules.

| | `small`, seed 930101 | `default`, seed 930102 | `grind`, seed 930103 |
|---|---|---|---|
| load average: mean, highest | 68, 94 | 163, 256 | 112, 130 |
| faults; aimed | 21; 10 | 19; 6 | 26; 2 |
| requests | 4,200 | 2,158 | 3,254 |
| jobs acknowledged; answers checked with numpy | 282; 223 | 95; 68 | 176; 135 |
| recoveries; the largest `lost_work_s` | 98; 5.2 | 60; 11.7 | 241; 8.8 |
| violations | none | none | none |

Under that load, `default` had under half as many jobs as at 0cc5034. In `small`, one job was solved and [stayed unacknowledged](../docs/design.md#the-upload) during a wipe; its x was right.
The other faults ran beside these, with `--profile light --once` and all stories:

| seed | `--only` | mean load | faults | requests | jobs acknowledged; answers checked | violations |
|---|---|---|---|---|---|---|
| 930111 | `voters` | 55 | 5 | 719 | 86; 66 | none |
| 930112 | `repair uploads` | 92 | 5 | 953 | 138; 121 | none |
| 930113 | `members power` | 189 | 4, and `retire` was skipped | 743 | 107; 86 | none |
| 930114 | `room links` | 113 | 3 | 567 | 66; 49 | **Q4, once** |
| 930115 | `retire power_cut roll_back_behind_a_cut roll_back_in_blackout wipe_at_ack` | 120 | 5 | 507 | 52; 36 | none |

- **The Q4 is the system's,** a form of [bug 35](0635-uploads-deadlock-on-disk-room.md). In `tight_disks` the corrected upload was committed, and then its parity found no room for 120 s.
  By reading, the refused upload's parts go only after the acknowledgement, which waits for that parity. On a cluster with no other user it showed again, at 0cc5034 too, and not without the refused upload.
- `lose_two_links` raised nothing, though [bug 36](0636-a-half-cut-site-stops-everybody.md) was open: a worker of another site took over as coordinator. So this run says nothing about that bug.
- `lose_last_writes` lost 1.7 s, where it aims at under one. No fault of these five runs made the cluster ask for `farsolve recover`, but for the rebuilding of the voters.
- `retire` was skipped because its drain took over 60 s, during the repair after `grow`, at a load above 200.
- In seed 930113 a `two-units` matrix of order 6 was refused as free to move, though its condition is 1.2 once its columns are scaled. The rules allow that family either verdict.
  It looks like [bug 46](0646-a-supported-model-is-called-free.md): LAPACK's x has a componentwise error of 10⁻¹⁶, and misses the rule of 1% too.

**At 9300ba8, after the later fixes, six runs broke no rule. The `links` faults were not run.** Each ran once, and all side by side, on 32 cores with a load average of 111 in the mean and 145 at most.
The profiles ran for 600 s, again in the form that the soak had at 0cc5034.

| | `default`, seed 940201 | `small`, seed 940202 | `grind`, seed 940203 |
|---|---|---|---|
| faults; aimed | 17; 7 | 21; 9 | 29; 2 |
| requests | 3,366 | 3,617 | 3,431 |
| jobs acknowledged; answers checked with numpy | 172; 126 | 226; 189 | 207; 173 |
| recoveries; the largest `lost_work_s` | 114; 8.1 | 114; 3.6 | 218; 9.9 |
| violations | none | none | none |

| seed | `scripts/audit` | faults | requests | jobs acknowledged; answers checked | violations |
|---|---|---|---|---|---|
| 940211 | `soak --profile light --once --only voters` | 5 | 659 | 78; 62 | none |
| 940212 | `soak --profile light --once --only room` | 1 | 82 | 24; 9 | none |
| 940213 | `soak --profile light --once --only links` | | | | not started: the machine was overloaded |
| 940221 | `storm --seconds 420` | 48 | 1,518 | 157; 135 | none |

- The Q4 of `tight_disks` did not return. The corrected upload was acknowledged after 80 s, of the 120 that the rule allows.
- In `small` and in `grind`, one job was solved and [stayed unacknowledged](../docs/design.md#the-upload) until it was deleted, since a wipe took both copies of parts of its matrix.
  Each x was right, and was read again minutes later. A load case on each was refused. The rules allow that.
- Four jobs that asked for `--method low-rank` failed every attempt, which the rules allow too: `twin-rows`, `wilkinson`, and `springs-1e-10` twice.
- `lose_last_writes` lost 2.05 s, where it aims at under one, as it overshot at 50e9911. So a rollback of under a second is still untried here.
- Nothing here tries [bug 36](0636-a-half-cut-site-stops-everybody.md), and the groups `repair`, `members`, `uploads` and `power` were not repeated.

**Afterwards, at 5f3cb2a, the `links` soak broke C4** (seed 940213, two faults, 353 requests). While the coordinator's site lacked two links, no job that was submitted after the first 20 s
was solved in time. No other rule was broken. It was [the rest of bug 36](0636-a-half-cut-site-stops-everybody.md), and the same seed holds since that was fixed.

**At 9d5c3f0, one of six runs broke a rule.** Each ran once, two at a time, on 32 cores with a load average of mostly 90 to 165. The profiles ran for 600 s, in the form that the soak had at 0cc5034.

| | `default`, seed 951301 | `small`, seed 951302 | `grind`, seed 951303 |
|---|---|---|---|
| faults; aimed | 15; 6 | 19; 9 | 27; 3 |
| requests | 2,522 | 3,259 | 2,871 |
| jobs acknowledged; answers checked with numpy | 125; 91 | 192; 151 | 186; 151 |
| recoveries | 80 | 60 | 217 |
| violations | **C4, once** | none | none |

| seed | `scripts/audit` | faults | requests | jobs acknowledged; answers checked | violations |
|---|---|---|---|---|---|
| 951311 | `soak --profile light --once --only voters repair links` | 10 | 1,591 | 184; 158 | none |
| 951312 | `soak --profile light --once --only uploads room members power` | 8 | 1,176 | 143; 115 | none |
| 951321 | `storm --seconds 600` | 67 | 1,542 | 146; 119 | none |

- In the C4 the running job went on, and [the queue's turns held the small jobs back](0775-small-jobs-behind-a-waiting-load-case.md). That was not changed.
- Directed cases, which these runs do not see, found [0841](0841-a-frozen-leader-led-old-disks.md) and the bugs after it in the journal.

**At c0226d0, the three profiles each raised an alarm about time, and the storm raised none. No job was lost, and no x was wrong or differed between reads.** Each ran once, side by side, on 32 cores
that other work shared, with a load average of 286 in the mean and 437 at most. The profiles ran for 600 s, in the form that the soak had at 0cc5034. They had about a third of the jobs that they had at 9300ba8, so they are weaker evidence.

| | `default`, seed 960401 | `small`, seed 960402 | `grind`, seed 960403 |
|---|---|---|---|
| faults; aimed | 14; 6 | 11; 4 | 19; 0 |
| requests | 1,271 | 1,314 | 1,356 |
| jobs acknowledged; answers checked with numpy | 62; 42 | 62; 43 | 65; 43 |
| recoveries; the largest `lost_work_s` | 14; 6.1 | 28; 5.1 | 83; 11.9 |
| violations | **C4, once** | **C4, once** | **S3 and L1, from one request** |

| seed | `scripts/audit` | faults | requests | jobs acknowledged; answers checked | violations |
|---|---|---|---|---|---|
| 960404 | `storm --seconds 480` | 40 | 783 | 58; 50 | none |
| 960411 | `soak --profile light --once --only voters --seconds 210` | 4 of 5 | 449 | 47; 35 | unfinished: interrupted during the last solves |
| | the groups `links`, `room`, `repair`, `uploads`, `members`, `power` | | | | not started: there was no time |

- **The S3 and the L1 are the rules'.** Both take one `status` after healing as final, and it timed out after 10 s, at a load of 430. The same job was shown as solved just before, and its x was read through three workers within the next 46 s.
- **The C4 of `default` is the rule's, under that load.** It counts only jobs that are both submitted and solved within a cut of 50 s. The logs show two older jobs solved during the cut, and a third 1 s after it.
  The one new job that could count (n = 300) took 30 s to reach its commit, at a load of 300, and was solved 13 s after the cut. Seven workers and three voters had been wiped 8 s before the cut.
- **In `small`, C4 was not met: no job was solved during a one-way cut of 46 s.** It began 14 s after seven workers of the other sites were wiped, before any repair. With eleven of sixteen empty or away, that is beyond
  the covered faults for older jobs, and the rule does not allow for it. One of them waited for a block, and was solved after healing. But that does not excuse the new job of n = 300, which took 35 s to reach its commit, at a load of 370.
  The load is the likely cause. These records cannot rule out a fault of the system.
- In all three, workers that were not cut off reported no quorum, mostly as "too few voters confirm an answer": a call has 4.5 s, with its confirmation. In `grind` that went on for a minute with no fault in effect,
  while a successful `status` took 4.6 s in the median, against 0.4 s at the start. It ended by itself. The confirmation is older than 9300ba8.
- No x missed the rule of 1% in its old form, so [the restated one](0646-a-supported-model-is-called-free.md) was not needed.
- The `voters` run was shortened, and never reached `empty_workers_first`. Its record raises L2 six times and L3 seven times: for the six clients that the interrupt ended, and for the missing last entry. No other rule broke.

**The check was not repeated at 62642ae:** other tests had the machine until there was no time left.
The records of c0226d0 were read again, with the code. **They point to overload, and show no wrong logic, but no run on a quiet machine has confirmed that.**

- The three clusters had the same cores and different faults, yet logged "too few voters confirm an answer" at the same moments, and stopped together:

  | seconds into the run | 60–120 | 120–150 | 150–210 | 210–240 | 390–510 | 540–690 | 750–840 |
  |---|---|---|---|---|---|---|---|
  | `default` | 0 | 6 | 0 | 4 | 0 | 59 | 0 |
  | `small` | 0 | 4 | 0 | 4 | 0 | 72 | 0 |
  | `grind` | 0 | 3 | 0 | 6 | 0 | 55 | 0 |

  The long burst came as the load rose from 290 to 430. Then the median `status` fell in step in all three, from 3 or 4 s to under 1 s. No voter was ever contradicted.
- The message does not mean that voters disagreed. It is also what a call says when its answer came too late to be confirmed within its 4.5 s.
- **The C4 of `small` falls within that burst.** The workers that were not cut off were losing their quorum 5 s before the cut began, and still did 100 s after it ended.
  The one new job of n = 300 needed 33 s to be committed. Older jobs stopped for blocks that were missing, with eleven of sixteen workers wiped or away. C4 was not met, and the run cannot say whether it would have been without the load.
- The client may make an overload worse. After 0.25 s it asks every voter to confirm, after 0.5 s it repeats the request at another, and a call that times out drops its connection, which costs a new TLS handshake. That was read, not measured.
- The run at c0226d0 was also the first with 7fdf62c, which redials the voters by the steady clock. Reading it showed no fault, but these records cannot separate it from the load.

**At 436f990 there was no alarm.** The runs shared the machine with other tests, and its host withheld a third to a half of the processor time, so they have fewer jobs than those at 9300ba8.

| run | seed | seconds | faults | jobs acknowledged | answers checked | mean load |
|---|---|---|---|---|---|---|
| `default` | 970501 | 600 | 17 | 81 | 56 | 166 |
| `small` | 970502 | 600 | 16 | 112 | 86 | 178 |
| `grind` | 970503 | 600 | 24 | 62 | 44 | 200 |
| `storm` | 970504 | 300 | 35 | 79 | 58 | 90 |
| `soak --profile light`, with a long absence, lost links and flipped bits at the voters | 970505 | 300 | 5 | 69 | 51 | 95 |

None of the three profiles drew the one fault that their rule for C4 judges. C4 held under it in the soak, but a cut just after a wipe, as at c0226d0, was not tried.

**At 36067f4 there was no alarm either,** and the host withheld 5%. But two of the jobs that failed in the first soak were regular: that is [bug 914](0914-a-nearly-diagonal-matrix-in-two-units.md). Those two are now solved.

| run | seed | seconds | faults | jobs acknowledged | answers checked | mean load |
|---|---|---|---|---|---|---|
| `default` | 970601 | 600 | 19 | 243 | 178 | 69 |
| `small` | 970602 | 600 | 21 | 289 | 229 | 71 |
| `grind` | 970603 | 600 | 29 | 247 | 200 | 71 |
| `soak --profile light`, with a long absence, three faults of the voters, `uploads` and `room` | 970604 | 350 | 7 | 118 | 92 | 38 |
| the same, with `repair`, `power` and `members` | 970605 | 593 | 8 | 196 | 177 | 42 |
| `storm` | 970606 | 300 | 39 | 131 | 110 | 53 |

C4 was judged in three cuts of 50 s, and held.

**At 3fdf80e there was no alarm,** at a mean load of 94. Of the 54 jobs that failed, 48 were singular or floating, five had forced `--method low-rank` on a matrix that it cannot take, and one was another case of bug 914.

| run | seed | seconds | faults | jobs acknowledged | answers checked |
|---|---|---|---|---|---|
| `default` | 970701 | 600 | 15 | 104 | 69 |
| `small` | 970702 | 600 | 23 | 233 | 182 |
| `grind` | 970703 | 600 | 29 | 207 | 165 |
| `soak --profile light`, with faults of the voters, lost links and `members` | 970704 | 713 | 10 | 185 | 161 |
| the same, with `retire`, `repair`, `uploads`, `power` and `room` | 970705 | 610 | 8 | 147 | 129 |
| `storm` | 970706 | 300 | 30 | 136 | 117 |

**At ee37fd6 there was no alarm,** at a load of up to 130. Of the 53 jobs that failed, 45 had a singular or floating submission, and eight had forced `--method low-rank` on a matrix that it cannot take.
Independent checks found more at that commit, above all [lost jobs after three changes of the voters' disks](0980-a-lineages-id-came-back.md).

| run | seed | seconds | faults | jobs acknowledged | answers checked |
|---|---|---|---|---|---|
| `default` | 970801 | 600 | 15 | 182 | 134 |
| `small` | 970802 | 600 | 20 | 253 | 199 |
| `grind` | 970803 | 600 | 30 | 175 | 139 |
| `storm` | 970804 | 300 | 27 | 127 | 110 |

**At 24980bf there was no alarm,** at a load of about 130. `grow` was skipped, and `retire` and `tight_disks` were not reached. Only [0982](0982-removed-workers-were-not-heard.md) came later.
With its first commit, 6885bfa, the three profiles and a soak ran five minutes more each (seeds 971001 to 971004), again with no alarm.

| run | seed | seconds | faults | jobs acknowledged | answers checked |
|---|---|---|---|---|---|
| `default` | 970901 | 618 | 18 | 136 | 98 |
| `small` | 970902 | 618 | 22 | 232 | 175 |
| `grind` | 970903 | 618 | 27 | 187 | 144 |
| `soak --profile light`, with faults of the voters, lost links and drains | 970904 | 576 | 9 | 147 | 123 |
| the same, with `repair`, `uploads` and `power` | 970905 | 582 | 6 | 150 | 130 |
| `storm` | 970906 | 300 | 32 | 106 | 85 |

**At 15d1fb3 and 2c7fb93 there was no alarm** in these runs. A further one with extra faults (971204) raised five about a voter that had been started on another voter's disk; its etcd ended, and the cluster healed.
Of the 77 jobs that failed at 2c7fb93, 66 were refused as singular or floating, ten had forced `--method low-rank`, and one had an x outside FP64's range.
Independent checks found two wrong answers after repeated losses of the voters, [0991](0991-an-old-lineage-solved-another-job.md) and [0946](0946-a-late-record-replaced-a-job.md), which these runs cannot reach.

| commit | run | seed | faults | jobs acknowledged | answers checked |
|---|---|---|---|---|---|
| 15d1fb3 | `default`, 600 s | 971201 | 21 | 292 | 218 |
| | `small`, 600 s | 971202 | 27 | 329 | 253 |
| | `grind`, 600 s | 971203 | 31 | 280 | 215 |
| | `soak --profile light`, with `voters`, `links` and `members` | 971205 | 11 | 186 | 165 |
| | the same, with `repair`, `uploads`, `room` and `power` | 971206 | 7 | 147 | 130 |
| 2c7fb93 | `default`, 600 s | 971301 | 20 | 228 | 173 |
| | `small`, 600 s | 971302 | 25 | 345 | 273 |
| | `grind`, 600 s | 971303 | 31 | 342 | 281 |
| | `storm`, 300 s | 971304 | 29 | 124 | 107 |
| | `soak --profile light`, with `voters`, `room` and `repair` | 971305 | 9 | 166 | 148 |
| | the same, with `uploads`, `links` and `members` | 971306 | 8 | 157 | 130 |

**At a4a184f there was no alarm,** at a load of 110 to 150. Of the 69 jobs that failed, 62 were singular or floating, and seven had forced `--method low-rank`.
Only the record that a recovery stores of itself ([0946](0946-a-late-record-replaced-a-job.md)) came later.

| run | seed | seconds | faults | jobs acknowledged | answers checked |
|---|---|---|---|---|---|
| `default` | 971401 | 900 | 24 | 247 | 189 |
| `small` | 971402 | 900 | 26 | 319 | 263 |
| `grind` | 971403 | 900 | 43 | 259 | 205 |
| `storm` | 971404 | 300 | 35 | 165 | 135 |
| `soak --profile light`, with `voters`, `room` and `uploads` | 971405 | 397 | 8 | 117 | 97 |
