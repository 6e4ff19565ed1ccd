# The peak, with a ledger and an order between jobs

**The question, which only separate machines can answer.** With [the ledger](4800-one-ledger-of-memory.md), [typed failures](4840-a-failure-has-a-type.md) and [the order between jobs](4820-the-job-that-is-due-first-goes-first.md), what does the peak's slowest job wait, and is any worker killed? [4460](4460-the-peak-again.md) says why that needs all 256 machines.

**Method.** That of 4460's fourth run, with its seed, 23, at 24f02ccb, on the machines of [4962](4962-where-the-time-goes-after-the-changes.md). It is one run. The line and the site were cut 19 s early. From about second 650, one machine also lost its links to many others for a time, which was not planned.

**All twelve were answered and passed the check, each on its first attempt. The kernel killed no worker.** The fullest held 3.25 GB, where it held 3.42.
**The waits did not improve:** the slowest took 1,801 s against 1,675, and the median 1,017 against 1,033. Seven jobs were sooner and five later. None was within 1.15 times its line's best, plus 60 s.

| n | its line's best | last byte | waited to start | ordering | compressing | rounds and root | refining | the wait | in 4460 |
|---|---|---|---|---|---|---|---|---|---|
| 250,000 | 884 | 970 | 405 | 90 | 150 | 32 | 147 | **1,801** | 1,675 |
| 105,000 complex | 335 | 347 | 2, and later again | 95 | 195 | 118 | 214 | 1,163 | 1,469 |
| 105,000 complex | 104 | 165 | 2 | 15 | 57 | 41 | 52 | 338 | 463 |
| 60,000 complex | 130 | 252 | 1 | 32 | 25 | 87 | 284 | 742 | 766 |
| 105,000 complex | 313 | 377 | 2 | 100 | 225 | 61 | 309 | 1,084 | 1,433 |
| 60,000 complex | 395 | 453 | 166 | 38 | 104 | 19 | 169 | 960 | 1,028 |
| 150,000 | 251 | 314 | 587 | 44 | 28 | 14 | 79 | 1,071 | 817 |
| 80,000 | 88 | 187 | 2 | 60 | 121 | 9 | 235 | 619 | 1,039 |
| 105,000 complex | 285 | 427 | 364 | 89 | 159 | 33 | 136 | 1,211 | 1,297 |
| 120,000 | 62 | 236 | 425 | 36 | 31 | 19 | 117 | 868 | 593 |
| 105,000 complex | 285 | 402 | 405 | 111 | 281 | 37 | 41 | 1,283 | 1,169 |
| 60,000 complex | 120 | 415 | 271 | 35 | 78 | 31 | 126 | 963 | 748 |

From second 300 to 1,500 the mean worker computed for 18%, sent for 22 to 29%, lost 5% to its host, and **idled for 47 to 57%.** Up to five jobs were queued meanwhile.

## What stands in the way

| what | the measurement | what to try |
|---|---|---|
| **A pass waits for one saturated reader,** as before | Of 159 slow passes, the median took 13.7 s and its first half 1.4; the worst took 93. One worker sent the last rows of 60. It idled for 5%, and its host took 18% | Find out why its twin did not take over. Move strips away from a worker that stays saturated |
| **Slow solves hold the few places** | Seven jobs waited 166 to 587 s to start, on a cluster that was half idle. The 250,000 had arrived first, and waited behind four others | Count a job's age from its arrival. Admit by the idle time that is measured |
| **Strips are surveyed only after the commit** | Over 2,000 lines of "surveyed only now". Ordering took 15 to 111 s, against 9 alone | A survey yields to all other work, so at the peak it never runs. Give it its job's due time |
| An epoch that begins during a site's cut has half of its twins | 114 of 189 strips, and 62 of 115, had no second reader. Those jobs refined for 214 and 284 s | Admit workers that return to an epoch that began without them |
| The claims on the disks | Two uploads were seen waiting for room, one with about 5.4 TB free ([4961](4961-pushing-until-it-breaks.md)) | Claim in steps |
| **Acknowledgements come later,** since parity now yields to solves | Eight jobs were acknowledged over 60 s after their answer, the worst after 355. In 4460 one was | Let an answered job's parity go ahead of young solves |
| The coordinator changed 22 times in eight minutes | That was after the unplanned loss of links. We did not trace it | |

The report of a job that is queued before its acknowledgement counts that wait as upload, and says "queued 0.0 s". The table has the true figures, from `after_last_byte`.
