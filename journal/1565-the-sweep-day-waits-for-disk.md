# The sweep day waits for disk

The busiest quarter of an hour of seed 16, at `b3c5750f`, on the machines of [1564](1564-the-full-size-again.md), with eight senders of eight cores, 10 Gbit/s for each pair of sites, pauses and crashes.
We cut no site. We had 22 minutes for it, so we chose beforehand to let the jobs arrive within 600 s, not 900. **It missed its aim,** and we ran it once.

| job | n | loads | arrived | last byte, since then | solve | the client had x | acknowledged, since its first call |
|---|---|---|---|---|---|---|---|
| model1, `dam` | 230,804 | 11 | 0 | 540 | 104 | 647 | 761 |
| frequency37 | 105,000 | 17 | 1 | 169 | 263 | 434 | 443 |
| model21, `dam` | 172,472 | 15 | 16 | 325 | 106 | 434 | 467 |
| model15, `bridge`; it waited over 300 s for disk | 199,087 | 8 | 112 | 711 | 226 | **940** | 1,004 |
| change10, of model21 | 172,472 | 15 | 432 | 80 | 133 | 215 | 432 |
| change12, of model1, whose answer it awaited | 230,804 | 11 | 494 | 268 | 194 | 465 | **no** |
| model9, `bridge`; it waited 220 s | 247,785 | 12 | 447 | cancelled at 1,064 s into the run, 42% sent | | | |
| frequency38 to 41 | 105,000 | 5 to 22 | 139 to 553 | cancelled at 1,105 | | | |

None of the last five could have ended within the 22 minutes. frequency38 had waited over 916 s. It and two more began as soon as model9 was cancelled, so nothing hung.

**The check.** Our own time limit ended the benchmark's machines while they were checking, so its table calls all six answers wrong, and its summary fails for want of any machine's figures.
We ran the same check again by a script. 241 of its 247 shares of the rows ended within that script's limit, and all six answers passed in each, with a componentwise error of 1.7e-15 at most. **The other six shares were not checked.**

## Why

**The ledger keeps most of the disks for dense solves that never come.** They had 6.26 TB free, and 12% of that was in use while three uploads waited. By `Ledger::needed`, which agrees with who got in first:

| | TB |
|---|---|
| snapshots of all that could run densely at once: 638 GB, 4.3 times | 2.74 |
| what would spill after the loss of a minority | 0.79 |
| the largest matrix's parity | 0.98 |
| left for two copies and repairs, at 2.25 times a matrix | 1.75, which is **0.8 of matrices** |

A sender carried 500 to 1,040 MB/s, so a large model holds its room for over ten minutes. The days on one machine could not show this: their jobs are too short to need snapshots.
Reserving for one dense job, and letting a second go dense only when there is room, would admit about 1.45 TB. That touches the promise to resume, and we did not build it.

**Turns ignore how long a job has waited.** `fair_uploads` puts a user who was served lately behind those who were not. model9 came 308 s after frequency38, and went before it.

**A frequency's solve took 263 s, and they come every 207.** It had no fine copy, and 15 passes with 17 load cases took 140 s beside the other jobs.

## Two machines vanished

One ran a voter. They went within seven minutes of each other, in two sites. We do not know whether their host took them back or they ran out of memory; a neighbour had 2.4 GB available.
The jobs carried on. But model1, being solved, was a cache with two copies, and some parts had both there. Its patch was solved, and then could not be acknowledged.
Its log said so, and asked for A again. Its status still said that the matrix was stored, and `cluster` counted no unreadable block.

## The prediction

docs/predictions.md has its figures. The fit took in 10.9 GB/s and solved 2.3, and gave 700, 246, 683, 1,071, 431 and 960 s for the table's first six rows.
It gave frequency38 862 s, which is less than it had already waited, since its turns are not the service's. If each user sends from all sites, the slowest job with 64 GB a disk takes 25, 54 and 435 minutes at 10, 2.2 and 1 Gbit/s.

## The days on one machine

These are the runs of [1540](1540-the-sweep-day-on-one-machine.md). A crash is left out if its job ends first.

| seed | n | `--length-s` | workers | `disk_mb` | | crashes | verified | slowest job, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 2,500 | 60 | 8 | 800 | | 69 | 152 of 152 | 401 |
| 2 | 2,500 | 120 | 8 | 110 | | 32 | 153 of 153 | 324 |
| 3 | 2,500 | 180 | 8 | 200 | `--sent-from users-sites` | 25 | 153 of 153 | 239 |
| 4 | 5,000 | 400 | 16 | 220 | `skeleton_from_n` and `sketch_from_n` of 1000 | 87 | 151 of 151 | 865 |
