# From the last byte to the factors

**Problem.** For `dam` of 250,000 on 256 machines, the first product with the fine copy ended 51 s after the last byte in one run of 42adf2db. In [4461](4461-where-the-time-goes-at-the-end-of-the-round.md), on slower machines, the copy was not in place until 59 s after it.
This is that run's critical path, from its timeline and its machines' counters.

| seconds | step | requests in a row | what it waited for | limit |
|---|---|---|---|---|
| 3.5 | commit, roll call, finding the parts | about six, beside etcd | a paused worker, and the last strips' only copies | 1 |
| 7.7 | scales | `FindScales`, and `GetScales` by 29 pairs of adders | one worker, which fetched slabs and surveyed for 6.3 s. All others had answered after 4.0 s, and 90% after 1.6 | 1 |
| 2.5 | largest entries | `ReadParts`; 45 MB go to the coordinator | three paused workers; 90% had answered after 0.9 s | 1 |
| 1.8 | matching and cutting | none | the coordinator alone. Here it takes 1.1 CPU-s, of which no function has over a seventh | 1.1 |
| 20.9 | compressing | `AdoptAnalysis`, `MakeStrip`, and three `ReadRuns` of a dozen readers each | below | 3.5 |
| 3.7 | skeleton rounds | five, after 245 fetches for each column | paused hosts | 1.5 |
| 4.5 | the root | 37 steps | paused holders | 1.5 |
| 6.3 | the first solve and products | | the copy's second and third holders were filled until 5 s after the root, beside a crash and the factors' saving | 1 |

The limits count one worker's arithmetic and bytes, at 68 MB/s, and the round trips. They add up to 12 s without pauses. Five of these steps wait for the last of over 200 workers, of which one is always paused, so with pauses the limit is about 20.

## Compressing

The median block fetched 43, 6 and 38 MB in 4.9, 2.4 and 1.5 s, and worked for 0.9. In those 15 s the median machine was busy for 7.3, and the busiest for 14.6.
Every round waits for the slowest of a dozen readers, so what counts is the busiest reader's work, and how often it is waited for.

| finding | mend |
|---|---|
| Half of the bytes were sketches, of which most have a quarter of the rank that their width allows. The second round moved 6 MB, and took 2.4 s | [4901](4901-sketches-in-bundles.md) |
| The last machines spent 55% of their time in the kernel while they moved no bytes. Some also sent twice the usual bytes, for their twins | [4902](4902-fresh-pages-and-cold-twins.md) |
| The workers were 60 to 80% idle for the last 9 s, and then moved 29 GB beside the rounds and the root | [4903](4903-the-fine-copy-moves-in-the-tail.md) |

**Two wrong guesses.** We blamed the workers that have two blocks: there were none, but for repeated ones. And we began on the readers' later rounds, which the benchmark showed as most of their work.
That benchmark had missed the largest entries of some columns, so their scales were up to 1e14 too large. It showed 51 MB for a block where the machines fetched 87, and a quarter of the tiles as dense. With the diagonal's tiles among those that it samples it shows 81 MB, and later rounds that cost a third as much.
So the bytes in [4340](4340-half-the-bytes-for-a-block.md) are too low, and those of `valley-top` by far: a block fetched 286 MB, and not 113.

## Weighed and left

| option | why not |
|---|---|
| one round, in which a reader sends each piece's own skeleton rows | By count 47 MB for the far tiles alone, since a dozen pieces have nearly the whole tile's rank each. Complex tiles would be far worse |
| the readers' near tiles as the fine copy | Nothing would move, but every product would bring all of x to 222 readers, and both twins would hold 300 MB for as long as load cases come |
| rough tiles first, and fine ones beside the rounds | Twice the rounds of fetching. With bundles, what it takes off the first is about 35 MB, or one second |
| both twins hold their near tiles from the start | It would hide one pause, 1.7 s, for about 1 CPU-s and 300 MB on every worker |
| near tiles are made during the ordering | They depend on the ties and on the blocks' heights, which come last. With warm pages it would save about 0.4 s |

None of these was built; the figures are counts.

## What stands in the way

| | |
|---|---|
| The scales' one late worker | A strip that is not whole on a worker is not surveyed there when it arrives. Why that worker was the only one to answer for it is not known. A survey that keeps a solve waiting for a second is now logged, with the strip's holders |
| The root of a complex model | 35,700 unknowns of `valley-top` are nearly dense: about 1e14 operations, on a ring of 64 workers that each hold one column. That is 38 s at 50 Gflop/s if the columns had equal work, and the last has half as much again. It took 70. Only a root whose columns are split by rows could use more workers |
| Its blocks | 103 blocks on 200 workers, each with 221 MB to fetch and 5 CPU-s. Half of the workers only read |

[4962](4962-where-the-time-goes-after-the-changes.md) has what was then measured at the full size.
