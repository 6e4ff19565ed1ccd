# The second run of 250,000

**Problem.** With every worker pausing and one destroyed, the solve took 1,392 s, and the aim is 1,020. Its timeline: 483 s for the first four fifths of the
arithmetic at the rate of the opening steps, 443 s for the other 142 steps, 129 for refinement, 39 to load, and about 300 for two recoveries and the tile moves.

**Why a late step takes 3 s.** It needs all 16 holders of its panel twice, for the winners' rows and for the proposals. One of 16 is paused two thirds of the time, so
each wait is about 0.85 s, on top of a healthy 1.6 s that is mostly 4 MB pieces passing through slow machines.

**Tried**, on 64 machines with `dam`, n = 80,000, d = 1,024 and every worker pausing. One run each, with the choice forced in a trial build:

| | factor, s | refine, s | solve, s |
|---|---|---|---|
| 8 row groups, column blocks in pairs | 185 | 51 | 252 |
| blocks in fours | 172 | 45 | 234 |
| 4 row groups, in pairs | 189 | 66 | 283 |

Fewer groups wait less and move more bytes, and lose; the forecast of [0161](0161-pauses-and-the-path.md) had them win. Fours are now used from 12 groups up.

**On 256**, with fours, with [more patience and dearer moves](0214-faults-faster-than-recoveries.md), with [replays down chains](0301-the-slow-replay.md), and with TLS: 1,293 s.
No live worker was given up, and no tile moved. But the last tenth took 329 s against 341, so the fours did next to nothing there, and the one replay took two minutes where we
had hoped for 40 s.

**Considered, and not built.** The figures are rough calculations.
- *Pieces of 24 bits* save a quarter of the bytes, about 100 s. The factors would then need two or three more refinement steps, at 30 s each under pauses.
- *Proposals that carry the next panel's columns* save one wait in two steps, and double the bytes on the path. That is d = 2,048, which the forecast had already rejected.
- *A narrower grid for the tail only*, by moving tiles, would save about 60 s.
- *Choosing the next panel among awake columns*, which 0161 called the design to try. All 16 holders must stay awake for a whole step, and only one column in eight does;
  which one cannot be known beforehand.
- *Letting the path run far ahead of the updates* would hide it altogether, but needs 64 MB of multipliers on each worker for every step of lead.

None of them closes 273 s. What would is a step that does not need every row group awake, and the accuracy of BEM matrices has so far forbidden that.
