# Wider groups for short waves

**Problem.** `valley-top` of 105,000 left a root of 34,746 unknowns, in 34 steps of 1.2 s ([1564](1564-the-full-size-again.md)).
By its trace, a middle step spends 0.35 s on the multipliers' way to the next holder, 0.6 on that column's last update, and 0.4 on its panel. All of that is on one core.
The root's arithmetic is about 120 CPU-seconds, or half a second of the cluster, so the chain is the limit.

**A skeleton grows far more slowly than its group.** `bridge` keeps 139 unknowns of a group of 256 at n = 64,000, and 138 of 1,020 at 250,000.

`numeric_bench rounds` for `valley-top` of 52,000, one run each. The first row is from [1532](1532-short-waves-take-fewer-digits.md).

| group | halo | skeletons | tiles | root | its MB | iterations |
|---|---|---|---|---|---|---|
| 512 | 3,072 | 1e-2 | 3e-3 | 15,474 | 293 | 10.8 |
| 1,024 | 4,000 | 1e-2 | 3e-3 | 11,278 | 185 | 15.3 |
| 1,024 | 4,000 | 7e-3 | 2e-3 | 12,816 | 229 | 9.8 |
| 1,024 | 8,000 | 7e-3 | 2e-3 | 9,961 | 158 | 18.8 |
| **1,024** | **6,100** | **5e-3** | **1.5e-3** | **11,330** | **208** | **8.5** |

**Decision.** A complex matrix gets a hundred blocks, up to a width of 1,024. The level's chain of tasks grows from 1.3 s to 4.9 on a loaded machine, and the root's falls about as the square of its size.
The root keeps blocks of 512 for up to 64 steps, since a panel's cost grows as the square of its width. That was not timed alone.

One strip that gave up its last digit had also cost that run its whole fine copy, after all had paid for it. The last digit now goes only if it adds 60% of a strip's entries.

**On 256 machines no gain is shown.** One run each, and the second's machines take about twice as long for `dam`.

| seconds | ordering | compressing | rounds | root | refining | all | root's unknowns | passes |
|---|---|---|---|---|---|---|---|---|
| groups of 512, quick machines | 2.8 | 7.5 | 6.1 | 40.8 | 22.3 | 80 | 34,746 | 13 |
| groups of 1,024, slow machines | 7.4 | 28.3 | 16.6 | 51.2 | 29.1 | 134 | 26,639 | 3 |

The root and the refinement fell in proportion. But only 103 workers compress, each makes a third fetch for the fine copy, and its 15.5 GB are moved beside the root's first twenty steps.
`--panel-width 512` gives the old groups, for a comparison on one set of machines.

**Not built.** The aim of 25 s needs the columns split by rows, or their tiles streamed from holder to holder. By calculation that would leave 12 to 18 s of the root's 41.
Either confines the pivots to a band of rows, or adds a hop to every tournament, and replaces the engine's recovery. Playing the tournament only for unsound pivots would save a tenth.
