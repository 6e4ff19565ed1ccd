# The sender's strips are not the solver's blocks

**Problem.** A coded matrix lies in strips of about 512 rows, which its sender took for neighbours. If they were the solver's blocks, each would be compressed where it lies, with no fetching.
We expected them to serve on most families, and planned to judge that from the rows' largest entries.

**Experiment.** The strips of `codec::find_ordering` became the blocks' rows. The columns followed by the matching, and a tie moved to the strip of its first row.
That code is now only used as the end of this entry says. Each family ran once, at n = 12,000 with one level of skeleton rounds, in `numeric_bench rounds`. The *cut* counts the rows' 20 largest entries that lie outside the diagonal tiles.

| family | cut, over ours | rows moved | root: ours; strips; the columns' clusters | its MB: ours; strips | iterations: ours; strips |
|---|---|---|---|---|---|
| `antennas` | none | 55 | 2,569; 1,132; 1,102 | 22; 5 | 5.6; 5.4 |
| `bearing` | 3.39 | 0 | 7,107; 10,141; 10,059 | 65; 143 | over 60; over 60 |
| `bridge` | 3.37 | 0 | 2,902; 8,263; 11,861 | 17; 90 | 5.5; 4.7 |
| `coating` | 3.65 | 0 | 6,607; 9,942; 11,121 | 46; 137 | 6.3; 3.9 |
| `coil` | 6.49 | 0 | 994; 4,528; 11,492 | 3; 24 | 15.2; 11.4 |
| `conductors` | 1.09 | 0 | 697; 643; 700 | 1; 1 | 4.1; 3.8 |
| `contact-springs` | 1.50 | 754 | 6,187; 7,687; 10,006 | 55; 88 | 5.5; 5.7 |
| `cracks` | 1.67 | 0 | 2,556; 6,751; 10,592 | 15; 72 | 4.4; 3.9 |
| `dam` | 3.35 | 0 | 1,918; 4,526; 6,257 | 9; 34 | 4.3; 3.9 |
| `footings` | 1.57 | 0 | 2,092; 4,066; 7,326 | 5; 19 | 6.8; 4.5 |
| `helmholtz` | 1.00 | 0 | 1,507; 1,463; 1,404 | 12; 11 | 3.4; 3.4 |
| `hollow-section` | 4.31 | 0 | 2,043; 6,916; 12,000 | 10; 75 | 7.9; 6.6 |
| `i-beam` | 5.24 | 0 | 1,134; 9,600; 12,000 | 3; 135 | 10.4; 7.3 |
| `inclusions` | 1.58 | 0 | 6,379; 10,977; 12,000 | 40; 152 | 4.4; 3.5 |
| `layers` | 2.03 | 0 | 4,944; 7,795; 10,668 | 25; 80 | 7.0; 6.1 |
| `penalty-ties` | 2.72 | 1,425 | 2,096; 5,304; 10,186 | 9; 45 | 4.7; 4.5 |
| `pile` | 1.57 | 0 | 4,168; 9,225; 11,922 | 22; 103 | 9.7; 5.6 |
| `pipe-bend` | 4.74 | 0 | 2,120; 6,499; 11,273 | 9; 60 | 7.6; 6.3 |
| `raft` | 1.86 | 0 | 2,009; 5,452; 6,887 | 10; 51 | 14.1; 11.6 |
| `shell-roof` | 5.03 | 0 | 1,093; 4,267; 11,612 | 3; 23 | 7.2; 6.3 |
| `slit` | 1.52 | 760 | 3,025; 5,781; 9,952 | 17; 58 | 5.5; 4.6 |
| `thin-walled` | 7.19 | 0 | 1,458; 8,813; 11,044 | 5; 110 | 11.4; 9.0 |
| `tunnel` | 2.19 | 0 | 4,259; 8,815; 10,406 | 53; 198 | 8.4; 8.2 |
| `unmatched-ties` | 3.39 | 0 | 4,648; 5,865; 9,124 | 24; 58 | over 60; over 60 |
| `valley` | 3.96 | 0 | 3,181; 8,148; 10,921 | 39; 200 | 3.6; 3.5 |
| `valley-top` | 3.77 | 0 | 4,784; 8,533; 10,330 | 72; 211 | 3.6; 3.4 |

**They serve on 3 families of 26,** the scalar ones. On the 23 elastic ones the root is 1.2 to 8.5 times as large, and the columns' clusters are worse still. The runs that took over 60 iterations are beyond this benchmark's plain iteration in either order.

**Why.** The sender clusters rows that look alike, and the x, y and z rows of one point do not. At n = 250,000, every one of `dam`'s 498 strips has rows of a single component.
So a strip covers three times the area of a block of its size, and a point's largest entries lie in three strips: 79% of them are cut, against 12% in our 240 blocks. A block has rows of 12.1 strips, and a strip of 5.8 blocks, 14 at most.
Rows that are misplaced by ties are the smaller trouble, though `penalty-ties` moves an eighth of all.

**Options.**

| | for | against |
|---|---|---|
| the sender keeps points together | no fetching | it would need the unknowns of a point, in any numbering, from samples. A pipe cannot reorder at all. The whole gain is about 7 s (calculated), which is 1% of an upload at 1 Gbit/s, so it is lost if the tiles take 1% more bits. We did not try it |
| strips as blocks where the cut allows | no fetching on 3 families | a second path. Large and complex matrices want blocks of 1,024, which no strip has ([1677](1677-wider-groups-for-short-waves.md)) |
| **our own order** | one path, and a coded matrix has the blocks that it has raw, so it cannot go dense for its strips | fetching as before, and two decodings ([3771](3771-one-decoding-a-round.md)) |

**Decision.** The last, with one exception.

**Many small bodies take the strips.** On `antennas` the strips beat our order. Each row's largest entries lie on its own wire, so our graph falls apart, and METIS groups the wires at random. The sender's samples see which wires are near each other.
So if our blocks cut under one entry for eight rows, and the strips under one for two, the strips are the blocks, joined or divided to the width that was asked for. The connected bodies above have 1.8 or more for each row. Strips that a client made up can only cost it time.

| `antennas`, two levels, one run each | root | its MB | factoring, CPU-s | the root's chain, s | iterations |
|---|---|---|---|---|---|
| 24,000: ours | 5,691 | 87 | 13.6 | 1.9 | 6.1 |
| 24,000: strips | 2,857 | 21 | 4.2 | 0.3 | 5.8 |
| 60,000: ours | 14,895 | 492 | 123.7 | 15.4 | 5.9 |
| 60,000: strips | 7,530 | 76 | 14.9 | 1.1 | 8.8 |

```sh needs=time
build/bin/numeric_bench --family antennas -n 60000 -d 600 --coded rounds --threads 4 levels=2
```

The machine was overloaded, so the seconds are rough. A raw upload of such a matrix still has the worse order: the solver could sample it as a sender does.
