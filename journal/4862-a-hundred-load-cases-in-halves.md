# A hundred load cases, in halves

**Problem.** A hundred load cases on coded `dam` 250,000 took 137 s at 42adf2db, of which 119 were refining. [4461](4461-where-the-time-goes-at-the-end-of-the-round.md) blamed the 200 MB of x that each pass brings to each reader.
The timeline and the machines' counters of that run say otherwise. Seconds, by the median machine:

| | chains of solves and products | x arrives | computing | waiting for the last readers |
|---|---|---|---|---|
| first near pass | 15 | 6 | 2 | 8 |
| second near pass | 14 | 4 | 2 | 4 |
| exact pass | 9 | 5 | 6 | 16 |
| a second one, for a quarter of the batches | 2 | 2 | 4 | 9 |
| all | 40 | 17 | 14 | **37** |

Storing x took 6 more.

**The tails were our own doing.** A trial of paces names up to a twelfth of the workers as slow, if they take 1.6 times the median's time, and their parts went to the other holders. That spreads a raw matrix's parts over all workers. But a coded one's all go to one twin.
In the exact pass the last four readers computed for 15 to 17 s, and the median ones for 5 to 6. Nobody could relieve them but the slow twin, from the start.

## What a reader must compute

`arrival_bench dam --passes`, on two real strips, in CPU-seconds a strip with AVX-512. A reader has 2.25.

| pass | one load case | a hundred |
|---|---|---|
| coarse | 0.07 | 0.40 |
| near | 0.09 | 0.41 |
| exact, with its proof | 0.50 | 1.69 |

## Options

| option | what became of it |
|---|---|
| **Leave a slow reader its strips** | Chosen. Moving them surely doubles the twin's time. Hedging costs 2.25 times, and only if the reader is really that slow |
| **Each twin takes half of the columns of all the pair's strips** | Chosen. A reader gets and relays half of x, and the two have equal work, where they had two strips and three |
| Fewer digits of x in the near passes | A wrong guess: both already travel in single precision |
| Only what x has changed by, for the exact pass | Not built. It would save under 2 s once x is halved, and a substitute lacks the earlier x |
| A finer division by columns | A strip lies on two workers. Its slabs are 340 MB a reader, so moving them costs more than x does |
| Twins that meet in the middle, as for one load case | Not built. Each would need all of x. It would save what a slow machine adds, about 3 s of the exact pass |
| Three quarters for the quicker twin | At 1.6 times the pace, that gives 1.5 for 1.6 |

Each half has its own proof: the checksum of its rows of x, and the content of its slabs. The halves' sums are rounded once more before they are added, as each tile's are.
Readers of the release before would ignore that they have only a half, so this waits for `upgrade finish`. Patched matrices and products with the transpose are not halved.

## The limit

| seconds | |
|---|---|
| 4 | half of the three passes' 400 MB of x, in and out, at the 50 MB/s that these machines reached |
| 9 | three passes' arithmetic, at the median machine's pace |
| 14 | the chains, at the half second that each of one load case's 26 steps takes |
| 18 | b's upload, the start and storing x, as they were measured |

So **the aim of 45 s is what this design would take** if machines never paused, were all alike, and fifty chains were as quick as one.

## One load case

Its near pass is 0.2 CPU-s a reader here, and its exact one 1.1. Twins already share those. What is left of their tails is pairs of which both are stopped: with 110 pairs and a pass of a second, that is about every second pass, by calculation. Only a third copy would mend it.
A coded matrix reports no reading pace, and the review took that for a bug. It needs none: twins that meet in the middle follow their paces by themselves.

[4962](4962-where-the-time-goes-after-the-changes.md) has what was then measured at the full size.
