# The peak again

**The questions, which only separate machines can answer.** In [4211](4211-the-peak-at-the-full-size.md) no job of the peak was answered. Does its one mend let the jobs order? What do the busiest workers spend their cores on, and why do second copies come late?
One machine hides all three, since its workers share their cores and no matrix comes near their memory. The run needs all 256 machines, because the number of teams that a worker is on decides its load.

**Method.** That of 4211, with seed 21. Every fourth machine also ran `perf record -a` from second 310 to 790. All had AVX-512.

## The second run (186af844): three answers, and then the kernel killed workers

We stopped it at second 900, when its causes were clear. Three of twelve jobs had their x, after 272, 488 and 647 s, and all three passed the check. An ordering took 4 to 21 s before the site was cut off, so the mend of 4211 works.

| finding | the measurement | the mend |
|---|---|---|
| **Most epochs had no twins.** A job that began without its whole team kept one holder of each strip. So no wait could be hedged, and every crash "lost" parts that were "back" in under a second | Five of nine jobs in the first run. Here, one pass waited 32 s for one reader | [4300](4300-the-twins-were-not-in-the-epoch.md) |
| **Half of the day's matrices come by columns, and a transposed model was badly balanced** | The rounds left 53,912 of 105,000 unknowns, and the root took 181 s. One job of 60,000 made 18 passes over A | [4360](4360-a-transposed-model-was-badly-balanced.md) |
| **Six jobs outgrew the memory** | Of 64 workers, the median held 2.4 GB at most, and a fifth over 3.0. The kernel killed at least two at 3.7 GB. Two attempts were given up, and one went on at a tolerance of 0.03 | [4320](4320-few-large-jobs-at-once-each-on-its-team.md) |
| The store's bookkeeping | The loop's threads took 11% of a core. A third of that was walking maps and allocating, for the indexes of growing segments and for inventories of matrices that were still arriving | below |

From second 400 to 750 the mean worker computed for 16% of the time, spent 28% in the kernel and the tunnel, lost 9% to its host, and idled for 47%. It received 10 MB/s and sent 9.
So **a byte costs these machines more than the arithmetic on it:** a core moves 68 MB/s, both ways together.

**Two guesses that this run did not bear out.**

- That a job's short tasks wait behind other jobs' long ones, since a worker runs its tasks in the order in which they came. The timelines say little: unpacking a band takes 13 ms in the median and 0.7 s in the slowest 1%, which is about one foreign task. A fair queue would not shorten that, so none was built.
- That second copies came late (4211). Here 33 neighbouring slabs were lost, which is one strip, when two workers of one site and two of another had been killed. Twins do the same work, so they probably run out of memory together. We did not trace which workers held them.

## The store's bookkeeping

Parity during the upload puts a fragment of every slab on every worker. So each worker appends to every arriving matrix all the time.

| what | before | now |
|---|---|---|
| A segment's index, of up to 2,048 records, found by walking all of the matrix's pieces | rewritten every second | may lag behind appended records by 10 ms for each record that it has. A start reads on from its end, as it always did. After an erasure it is still rewritten within a second |
| A scanner's inspection, for which all workers walk all their pieces twice | at every tick, since one of 256 workers always reports a change | waits 10 µs for each block and worker of the last one, up to 15 s |

Together they took that work from 15 to 9 CPU-seconds in 480 s, as the mean of 16 machines in the second and the third run. The two were not timed apart.

## The third run (402e1436): ten answers, and then a cascade

**The questions.** With twins in every epoch, one budget for memory, fewer solves at once and a balanced transpose, are all twelve answered? What is then the largest cost?

Seed 22. A fixed piece of work took these machines about 4 ms, where four of the second run's took 2.1 to 4.5, and their hosts stole more. **Ten jobs were answered, after 574 to 1,324 s, and passed the check. We cancelled the last two,** after 1,090 and 1,210 s, when the kernel had killed about 80 workers.

| n | arrived | GB sent | last byte | waited to start | ordering | compressing | rounds and root | refining | the wait |
|---|---|---|---|---|---|---|---|---|---|
| 250,000 | 0 | 75.0 | 961 | 184 | 14 | 57 | 11 | 90 | **1,324** |
| 105,000 complex | 30 | 38.9 | 329 | 2 | 38 | 195 | 82 | 420 | 1,087 |
| 105,000 complex | 60 | 37.5 | 145 | 2 | 6 | 79 | 65 | 350 | 669 |
| 60,000 complex | 120 | 14.9 | 173 | 2 | 15 | 70 | 39 | 374 | 686 |
| 105,000 complex | 180 | 39.8 | 443 | 3 | 52 | 177 | 69 | 214 | 966 |
| 60,000 complex | 240 | 14.6 | 465 | 97 | 15 | 137 | 17 | 137 | 876 |
| 150,000 | 300 | 31.2 | 376 | 127 | 38 | 74 | 17 | 142 | 790 |
| 80,000 | 420 | 11.0 | 529 | 156 | 12 | 26 | 8 | 126 | 866 |
| 105,000 complex | 480 | 37.8 | | | 12 | 67 | 70 | | none |
| 120,000 | 540 | 22.8 | 303 | 274 | 13 | 56 | 17 | 142 | 812 |
| 105,000 complex | 600 | 41.4 | | | 17 | 133 | | | none |
| 60,000 complex | 720 | 13.7 | 183 | 213 | 7 | 56 | 21 | 89 | 574 |

| finding | the measurement | what was done |
|---|---|---|
| **Ended jobs' factors filled the memory.** They were dropped only within 192 MiB of the limit, and a job's messages and kernels take more than that at once. Nothing restarts a killed worker in this benchmark, so each death gave the others more to hold | With two jobs running and ten ended, half of one site's workers held over 2.9 GB. The first kills came as both jobs filled their fine copies | While a job runs, such factors go as soon as the process passes two thirds of its memory. The reserve is a tenth, up to 512 MiB |
| **A pass waits for one saturated machine** | Half of a pass took 3 to 8 s, and all of it 23 to 49. The last rows came from the same worker in twelve passes, and it idled for 4% | open |
| **Three to seven right-hand sides were split among three or four workers,** each with its own chain of solves and products | 7,310 products with patches for one job. Five columns in one batch spent 3 s in products, where each of the split batches spent 19 | [4371](4371-a-few-columns-stay-together.md) |
| Some jobs made one more pass for their scales before refining | 34 to 57 s. Once it ended the epoch with "every part is read once" | [4310](4310-the-scales-of-a-transpose.md) |
| Workers that return from a cut do not rejoin an epoch | Then half of the strips have one reader. One job's four near passes took 297 s | [4370](4370-a-site-that-came-back-was-given-up-again.md) |

The workers idled for about 45% of seconds 200 to 460. The fullest were on every team: 20% idle, against 70% for the emptiest.

## The fourth run

**The question.** With those mends, are all twelve answered within 30 minutes, and does the kernel kill no worker?

c208dcea, seed 23, on the third run's machines. It has the mends above, and those of [4310](4310-the-scales-of-a-transpose.md), [4370](4370-a-site-that-came-back-was-given-up-again.md) and [4371](4371-a-few-columns-stay-together.md).

**All twelve were answered and passed the check, the slowest after 1,675 s.** No worker was down at seconds 1,170 and 1,690, and nothing restarts one that the kernel kills. The fullest held 3.42 GB, and the median one 2.75, so the margin is thin.

| n | sent by | arrived | GB sent | its line's best | last byte | waited to start | ordering | compressing | rounds and root | refining | the wait |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 250,000 | rows | 0 | 75.8 | 885 | 974 | 492 | 12 | 47 | 32 | 107 | **1,675** |
| 105,000 complex | columns | 30 | 42.3 | 338 | 359 | 2 | | 170, then 194 | 25, then 130 | 422 | 1,469 |
| 105,000 complex | rows | 60 | 38.4 | 102 | 168 | 2 | 10 | 95 | 50 | 128 | 463 |
| 60,000 complex | columns | 120 | 16.2 | 130 | 173 | 4 | 38 | 87 | 71 | 382 | 766 |
| 105,000 complex | rows | 180 | 38.5 | 308 | 434 | 1 | 54 | 216 | 54 | 668 | 1,433 |
| 60,000 complex | columns | 240 | 14.8 | 394 | 508 | 139 | 23 | 148 | 26 | 171 | 1,028 |
| 150,000 | rows | 300 | 31.3 | 251 | 384 | 205 | 20 | 103 | 20 | 78 | 817 |
| 80,000 | columns | 420 | 11.0 | 88 | 533 | 182 | 56 | 165 | 7 | 88 | 1,039 |
| 105,000 complex | rows | 480 | 35.7 | 285 | 633 | 497 | 16 | 73 | 37 | 36 | 1,297 |
| 120,000 | columns | 540 | 22.7 | 60 | 133 | 2 | 46 | 91 | 48 | 259 | 593 |
| 105,000 complex | rows | 600 | 35.6 | 285 | 435 | 461 | 12 | 136 | 35 | 83 | 1,169 |
| 60,000 complex | columns | 720 | 15.0 | 120 | 227 | 187 | 28 | 107 | 21 | 167 | 748 |

The limit of the slowest wait is its line's 885 s and a solve of about 23, so it took 1.8 times that. **Eight of the ten jobs that the third run answered waited longer now.** The seeds differ, and so do the frequencies and the numbers of loads, so one run of each does not show whether the last mends cost time. They are not shown to gain any.

## What stands in the way

| what | the measurement | what to try |
|---|---|---|
| A pass beside other solves waits for a saturated reader | 20 to 85 s a pass, against 3 to 7 alone. Slow solves hold the four or five places, so the largest job queued for 492 s | Give an old job's passes the cores and links before a young job's compressing. Deal new teams to the emptiest workers |
| A job that loses part of its fine copy iterates on A | Two jobs made five and six near passes in place of two, for 250 and 507 s | Fill a lost patch again, and try the copy again once workers are back |
| Compressing beside other solves | 73 to 216 s, against 23 to 52 alone | The same order between jobs |
| A job whose slabs were sent again diverged once more | It compressed twice, and lost 200 s. Both known cases followed such a sending, which supports [4321](4321-a-fault-costs-no-rung.md)'s guess | Let all readers of an attempt use one coding of each slab |
| 35 slabs of that job had no copy outside the site that was cut off, a minute and a half after its last byte | They lay in five runs, so probably in five strips. Up to 23% of the strips lacked a second reader at a job's start | So some second copies **do** come late. Give them the solves' class from the commit on |
