# Pauses, and the path of a step

**Problem.** Every live row competes, so a step needs all holders of its panel awake, twice: for the winners' rows of the step
before, and for the proposals. If each pauses 2 s in 30, some one of 16 is paused two thirds of the time, and a step costs about 2 s
more. No window helps, because the path itself is then slower than the arithmetic.

**Tried**, in the forecast (0160): n = 250,000, FP32, 256 workers, 120 MB/s each. Seconds, **forecast and not measured**.

| d | row groups | neighbouring column blocks on one worker | healthy | all pausing | GB received by a worker |
|---|---|---|---|---|---|
| 512 | 16 | 1 | 352 | 1,093 | 15.0 |
| 1,024 | 16 | 1 | 381 | 794 | 15.1 |
| 1,024, twice the window | 16 | 1 | 381 | | 15.1 |
| 2,048 | 16 | 1 | 507 | 744 | 15.1 |
| **1,024** | **16** | **2** | **384** | **678** | 15.0 |
| 1,024 | 16 | 4 | 392 | 633 | 14.9 |
| 1,024 | 12 | 2 | 387 | 624 | 15.6 |
| 1,024 | 8 | 1 | 407 | 663 | 18.7 |
| 1,024 | 8 | 2 | 411 | 574 | 18.5 |
| 1,024 | 4 | 1 | | 774 | 31.5 |
| 1,024, multipliers down a tree and not a chain | 8 | 2 | 430 | 612 | 18.5 |

**Choice.** Column blocks go to workers in pairs. Every other panel then stays with workers that were awake a moment ago, and
its multipliers need not travel first. On 64 workers that helps a healthy FP32 run too (34.1 against 36.2 s), and a pausing one
much more (111 against 186). Runs of four unbalance small jobs (37.2 against 35.4 s on 16 workers). The grid stays square, because
real machines pay two or three times as much for a byte as the forecast assumed.

**Considered, and not built.**
- *A second holder of the next panels.* The tile is the smaller part. The relays, the mergers and the chain of multipliers all
  lie on the path too, and each needs a twin or a way round. With two fixed chains, both holders of a tile are behind a
  paused worker often enough that one of 16 groups nearly always waits: by a rough calculation it would reach about 550 s, which 8 row groups
  and pairs reach for nothing. On 16 workers every piece could go directly, so it would help the small benchmark and not the real size.
- *Choosing the next panel among the column blocks whose holders are awake.* Any order of columns is valid, it costs no bytes,
  and a third of the columns qualify at any moment. This is the design to try next. It puts the column into the log, and so changes
  replay, the placement and the triangular solves together. [Journal 0560](0560-a-layout-for-pauses.md) models it, and gets most of its gain from longer runs.
