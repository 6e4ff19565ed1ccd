# Past runs on separate machines, and past estimates

The documents have the newest figures. These are the runs before them, and their details.

## The old dense engine, on 16 and 64 machines

These had the old engine, and other machines. The uploads were quicker then, 30 s at n = 64,000 against 50 to 80 s now; we do not know how much of that is the machines.

| machines | system | precision | upload, s | solve, s | WAN in the solve, × matrix | commit |
|---|---|---|---|---|---|---|
| 16 | `random`, 32,000 | FP64 | 24 | 61.0 | 1.64 | just after `baseline` |
| 16 | `dam`, 32,000, checked by the service only | FP32 | 21 | 38.1 | 0.82 | just after `baseline` |
| 16, others | `random`, 32,000 | FP64 | 26 | 79.6 | 1.65 | `e9632f8` |
| 16, the same | `random`, 32,000, tile moves off | FP64 | 27 | 76.7 | 1.64 | `e9632f8` |
| 16, the same | `dam`, 32,000 | FP32 | 31 | 32.1 | 0.87 | `e9632f8` |
| 64 | `random`, 64,000 | FP64 | 35 | 192.5 | 1.59 | just after `baseline` |
| 64 | `random`, 64,000 | FP64 | 30 | 157.5 | 2.57 | `237eaa8` |
| 64 | `dam`, 64,000 | FP32 | 31 | 100.3 | 0.80 | just after `baseline` |
| 64 | `dam`, 64,000 | FP32 | 29 | 70.6 | 1.11 | `237eaa8` |

## Dense jobs of n = 64,000 on other sets of 64 machines

On a second set of 64, one run each:

| | `random`, FP64 | `dam` |
|---|---|---|
| `37ad393` | 202.8 | 104.2 |
| the same with `lend_tiles=0` | 194.0, with d = 384 | 104.1 |
| `2c057a6` with `least_move_gain=1`, so no tile moves | | 98.8 |
| the same with every worker pausing, and d = 1,024 | | 182.1 |
| `3dbdbb0` | | 116.0 |

On a third set, with TLS on, `dam` took 100.6 s at `24f8842`, after an upload of 56.9 s. All the runs above were without it.

## A thousand workers

Before TLS, the 1,000 were ready in 25 s and solved in 29. Such runs used to collapse when a busy machine starved the emulated links
([journal 0204](0204-why-a-thousand-processes-collapsed.md)). [Journal 0202](0202-a-thousand-workers.md) has the simulation of a network whose
first packets are slow.

Earlier rehearsals, one run each, checked only by the service:

| machines | workers on each | TLS | all live after | job, forced onto all | upload, s | solve, s | commit |
|---|---|---|---|---|---|---|---|
| 64 | 16 | no | **never** ([journal 0203](0203-a-crowd-at-the-voters.md)) | | | | `e396cfb` |
| 64 | 16 | no | 40 s | `random`, 4,096, d = 64; it lost its coordinator once | 4.5 | 68 | `20227a7` |
| 256 | 4 | yes | 44 s | `dam`, 32,000, d = 256; a holder killed at step 30, and passed 14 s later | 65 | 156 | `79c3980` |

In the last of these, workers lost sight of the voters during the upload, and the reporting machine's four had to repeat their command 15 times in all.
`farsolve doctor` took 42 s there.

## The errors of estimates

These are of 0904932 on EPYCs, from [round 4](1140-cases-that-were-not-timed-again.md#security-on-and-off):

| job | security | upload | solve | memory | disk |
|---|---|---|---|---|---|
| `dam`, 32,000 | on | −6, −5, −5% | +4, +1, −10% | +8, +14, +6% | +18% |
| | off | **−40**, +9, +11% | −13, −1, +4% | +9, +11, +10% | +18% |
| `random`, FP64, 32,000 | on | −6, −3, −5% | −6, −13, +19% | +3, +11, +10% | +18% |
| | off | −1, +7, +4% | −6, −4, −3% | +5, +9, +5% | +18% |
| `random`, FP64, 16,000 | on | +27% | +15% | +1% | +18% |
| | off | −17% | −4% | +3% | +18% |

All but one are within the aim. That one was a new virtual machine's first large upload, which took 15.9 s where later ones took 9.1 and 9.2.
The runs are new, but the constants were fitted on machines and sizes like these.

## Two working days on 64 machines

[The workload](../docs/results.md) was the same.
**Each column is one run,** on machines of its own. The first had only the dense method, and parity with each part. The second is `722915d` with the changes of journal
[0520](0520-a-burst-of-six.md) and [0521](0521-a-lone-client.md). Four earlier runs are in the journal, from [0213](0213-six-uploads-at-once.md) to [0216](0216-a-gauge-under-load.md).

| | `9c2c9ab` | now | aim |
|---|---|---|---|
| verified | 30 of 30 | 30 of 30 | |
| slowest job, s | 2,139 | **719, missed** | 600 |
| median job, s | 921 | 148 | |
| all answered after, s | 2,577 | 1,392 | |
| crashes | 25 | 26 | |
| most of a busy user's jobs ahead of a light user's | 2 | 2 | 2 |
| a worker's most memory by thirds, GB | 2.01, 2.83, 2.76 | 1.56, 2.02, 2.22 | |
| its most disk by thirds, GB | 15.2, 17.7, 13.8 | 8.4, 8.6, 10.2 | |

### Each job of the second day

In seconds. A load case whose matrix is not yet acknowledged waits for that before it is queued.

| job | user | matrix | n | arrived | until queued | queued | solve | took | recoveries |
|---|---|---|---|---|---|---|---|---|---|
| 1 | user1 | dam | 41772 | 0 | 36 | 0 | 47 | 84 | 1 |
| 2 | user1 | random | 56292 | 0 | 81 | 4 | 521 | 606 | 9 |
| 3 | user1 | dam | 51935 | 0 | 86 | 0 | 56 | 141 | 2 |
| 4 | user1 | dam | 33647 | 0 | 116 | 25 | 41 | 181 | 1 |
| 5 | user12 | dam | 24470 | 0 | 49 | 0 | 43 | 92 | 1 |
| 6 | user40 | dam | 49077 | 0 | 82 | 0 | 72 | 154 | 3 |
| 7 | user4 | dam | 56137 | 85 | 54 | 0 | 47 | 100 | 0 |
| 8 | user34 | job 7 | 56137 | 194 | 8 | 0 | 32 | 40 | 2 |
| 9 | user36 | job 7 | 56137 | 198 | 37 | 0 | 24 | 60 | 1 |
| 10 | user22 | dam | 27019 | 272 | 20 | 0 | 25 | 46 | 2 |
| 11 | user35 | dam | 41333 | 313 | 21 | 0 | 44 | 66 | 2 |
| 12 | user35 | random | 55691 | 406 | 47 | 0 | 671 | 719 | 11 |
| 13 | user3 | random | 45207 | 532 | 70 | 5 | 529 | 604 | 9 |
| 14 | user3 | dam | 50334 | 532 | 80 | 0 | 89 | 169 | 4 |
| 15 | user10 | dam | 35569 | 534 | 41 | 0 | 72 | 113 | 0 |
| 16 | user4 | random | 26368 | 553 | 62 | 36 | 167 | 265 | 5 |
| 17 | user29 | job 16 | 26368 | 607 | 10 | 199 | 47 | 256 | 1 |
| 18 | user28 | dam | 44373 | 616 | 40 | 0 | 55 | 95 | 2 |
| 19 | user18 | job 16 | 26368 | 690 | 6 | 168 | 39 | 214 | 1 |
| 20 | user2 | random | 51889 | 734 | 71 | 62 | 501 | 634 | 7 |
| 21 | user2 | dam | 24717 | 734 | 49 | 16 | 49 | 113 | 3 |
| 22 | user2 | dam | 32730 | 734 | 36 | 0 | 35 | 71 | 1 |
| 23 | user10 | job 22 | 32730 | 803 | 47 | 275 | 48 | 371 | 2 |
| 24 | user18 | random | 25655 | 853 | 35 | 239 | 168 | 442 | 6 |
| 25 | user5 | random | 39913 | 927 | 48 | 153 | 264 | 465 | 6 |
| 26 | user6 | job 22 | 32730 | 1025 | 6 | 143 | 30 | 179 | 2 |
| 27 | user20 | dam | 45550 | 1026 | 46 | 54 | 74 | 174 | 5 |
| 28 | user16 | dam | 51581 | 1128 | 66 | 0 | 70 | 136 | 5 |
| 29 | user17 | dam | 35369 | 1131 | 53 | 0 | 43 | 96 | 2 |
| 30 | user37 | job 29 | 35369 | 1165 | 74 | 0 | 22 | 96 | 1 |
