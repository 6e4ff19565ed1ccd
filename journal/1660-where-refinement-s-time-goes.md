# Where refinement's time goes

**Problem.** On 256 one-core machines, refinement was the largest phase of every kind of job ([1564](1564-the-full-size-again.md)). We went through those timelines span by span. All figures are for `dam` 250,000, from one run each.

| seconds | one load case | the first solve | a hundred | floor, for one; a hundred, by calculation |
|---|---|---|---|---|
| a solve: 20 rounds and 3 hops, in one site | 0.16, and 1.1 for the first | 0.44 | 0.95 | 0.06; 0.3 |
| a product with the copy: two round trips between sites | 0.18 | 0.19 | 0.65 | 0.08; 0.25 |
| those, 13 or 14 times | 5.6 | 7 | 21 | 1.8; 7 |
| a pass: x reaches all | 0.1 | 0.2 | 3.3 to 6 | 0.05; 0.8 to 1.7 |
| the median reader's scan | 0.3 | 0.3 | 3 | 0.15; 0.8 |
| until the last part | 0.5 to 1.5 | 0.7 | 1.5 to 4 | 0 |
| all passes | 4.1 | 5.7 | 42 | 0.6; 5.7 |
| x is stored | 0.3 | 0.1 | 11.6 | 2 |

The floors assume 120 MB/s a worker, no cost for a message and no slow machine. With the 4.5 s that a load case spends before refining, **5 s cannot be met by 13 steps and three passes.**
The condition estimate already shares b's passes, and a load case repeats none of it. It costs the first solve about 2.3 s, as three more columns through the coordinator's link.

**What we found.**

| | see |
|---|---|
| The coordinator was the last reader of every pass. It scanned its own 2 GB, sent 62,500 digests, and took 4 MB of sums | [1661](1661-passes-among-slow-and-paused-machines.md) |
| In the day, a pass with a few helpers took 9 s even where a scan took 0.4 | the same |
| Every solved batch dirtied every page of x | [1662](1662-b-and-x-column-after-column.md) |
| A round of a solve took 10 ms, of which the shelf computed for 2. Beside other jobs, a solve took 1 to 2 s | [1663](1663-shorter-steps.md) |
| A patch's hundred lines went through the coordinator's one core, beside its own reading for the scales | the same |

## Wrong guesses, and what we did not build

- **That sweeps were slow for unpacking their tiles.** We had designed a kernel that multiplies the integers where they lie. Today's does 5 to 11 GB/s for up to four columns, so a solve would have gained about a tenth.
- **Spreading the wide kernel's prefetches of x over its arithmetic** changed nothing: 1.35 and 1.43 s for a scan of a hundred columns, against 1.40 and 1.36.
- **Beginning the first pass two steps early** would hide 0.6 s. But the soft motions lag ([1492](1492-the-middle-pass.md)), and a fourth pass costs more.
- **A patch's scales from its base's.** Rows can be taken out of the columns' sums, but not out of their maxima, and the verdict rests on exact scales. Most of that pass's time is reading cold rows, which the first product would pay anyway.
- **Five hundred load cases in one wave.** Only the passes need room for x on every reader, so all batches could iterate at once and take turns in the passes. We reckon 90 s for 150. Readers would have to be told when to drop an x.
- **Under pauses, no pass takes under 2 s.** Seventeen workers are stopped at any time, and some part always has both its copies among them. Only fewer passes, or copies in fixed pairs of workers, would help.
