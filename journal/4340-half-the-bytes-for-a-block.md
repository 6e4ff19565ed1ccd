# Half the bytes for a block

**Problem.** At the full size a block of `dam` 250,000 fetched 131 MB, and one of `valley` 105,000 about 360 ([4210](4210-where-the-time-goes-from-coded-tiles.md), [4460](4460-the-peak-again.md)).
While `dam` was compressed, the usual machine spent 7 s on the network and 3.5 on arithmetic. So a byte is dearer than the work on it, and we went for the bytes.

## Where they went

The ranks of one block's 232 tiles, at six digits: the median is 16, nine in ten are under 35, and twelve were too high for the sketch. **Those twelve came whole, and were 40% of all bytes.** Yet 128 samples were enough for each.
A third round with wider sketches was made only if over a quarter of the tiles needed it, and it fetched the first samples again.

## What each change gains

MB for one block, by `arrival_bench`. Bytes do not depend on the machine's load.

| | `dam` 250,000: 796 rows | `valley-top` 105,000: 1,123 rows |
|---|---|---|
| before | 40.2 + 54.7 = 94.9 | 85.4 + 103.8 = 189.2 |
| runs in whole bits, and not bytes | 33.1 + 48.1 = 81.2 | |
| and further samples for the open tiles, joined to the first | 33.1 + 2.4 + 15.1 = **50.6** | 72.6 + 7.7 + 44.1 = 124.4 |
| and as many samples as their foreseen ranks call for | the same | 72.6 + 14.2 + 26.6 = **113.4** |
| the fine tiles that result, before and after | 22.5, 22.3 | 37.7, 36.2 |

```sh needs=time
mkdir kept && build/bin/arrival_bench dam --only-rounds --keep kept
```

**The second column is not a usual block.** Its median rank is 17, where the whole job's is over 27 at three digits. The benchmark finds the scales from ten near tiles of each strip, and probably misses some columns' largest entries there.
For a block whose tiles are mostly open, the second round has 108 samples for 192, so by count it is 52% smaller with the whole bits.

The further round costs a reader 0.07 to 0.11 CPU-s for each strip and block if it holds the near tiles, and else another reading. It also meets more pauses. So it is made only if it saves four million numbers and 3% of the block's entries.
That threshold is from the 68 MB/s that a core moves. It was not timed.

The compressor's own work is as before: 0.15 CPU-s against 0.19 for `dam`, and 0.54 against 0.51 for `valley-top`.

**Small matrices gain less,** since most of their tiles are near. These are whole solves on four workers, raw, with `sketch_from_n=0` and `fine_copy=3`, one run each. The MB are the sum of the rounds' medians.

| | MB, before and after | the fine copy, MB | passes | componentwise error |
|---|---|---|---|---|
| `bridge` 12,000, blocks of 1,024 | 39.1, 32.3 | 269, 268 | 3, 3 | 4.5e-16, 3.9e-16 |
| `helmholtz` 9,000, of 768 | 35.6, 34.5 | 165, 162 | 3, 3 | 9.4e-17, 9.2e-17 |
| `valley-top` 7,000, of 640 | 50.3, 38.8 | 325, 326 | 3, 3 | 2.9e-16, 2.1e-16 |

## At the peak: half the bytes, and no gain in time shown

The rounds' medians of one complex job of 105,000 in each of two runs of [the peak](4460-the-peak-again.md). The frequencies may differ, and the later machines were about 1.6 times slower.

| | MB | seconds of fetching | the phase, s |
|---|---|---|---|
| before, with few other jobs | 67, 205, 165 | 9.6, 8.0, 5.6 | 40 |
| after, beside other solves | 58, 20, 107 | 11.1, 8.0, 7.9 | 78 |

**The second round took 8 s for 20 MB, and the worst 47 s.** So at the peak a round costs its slowest reader, and not its bytes, and the threshold above may be too low there. We did not trace it.
Two causes would fit. Eleven of that job's 198 strips had no second reader yet, so nobody could stand in. And a reader that has no room to hold its near tiles decodes them in every round.
The next thing to try is to give compressors the readers that appear after the start.

## Rounding now uses its allowance

Whole bytes erred on average a sixteenth of what was allowed, and that had hidden two things.

- Without a fine copy, runs were rounded for the rough tolerance, although the terms are cut at 0.4 of it. In whole bits a tile of rank 60 then never met its goal, and came whole. Such runs now have 1.3 bits more.
- Rounding is noise in the sketch, and costs terms. For tiles of 1,000 with falling singular values:

| terms without rounding | in bytes | in bits | with one more bit |
|---|---|---|---|
| 16 | 16 | 16 | 16 |
| 77 | 77 | 78 | 76 |
| 145 | 145 | 153 | 147 |
| 219 | 220 | 224 | 221 |

One more bit is 4% of all bytes, so it was not taken. The true errors were 0.7 to 1.3 of the goal in every column.
The fine tiles themselves stay in whole bytes: they are stored in checkpoints that format 4 may read, and every product decodes them.

## Tried, and left

| option | figures | why not |
|---|---|---|
| a narrower first sketch | `dam`: 47.0 MB with 48 samples, 44.2 with 40, 48.5 with 32. `valley-top`: 114.1 with 56 | At most an eighth, on a small block. Matrices that do not make the further round would pay in whole tiles |
| a fine copy of 3e-6 | `dam`: 39.9 MB, and fine tiles of 17.1. `valley-top`: 94.6 and 22.9 | See the table below. We had built it for complex matrices, and took it out when two families that we had not tuned on needed another pass, which costs 8 to 20 s at the peak |
| readers compress their rows' sketches to low rank | by count, 35 MB less for 0.4 CPU-s more | Not built. On those machines the two are nearly equal |
| blocks no more than workers | 245 blocks on 222 workers. Of the last 20 machines to finish, 11 had received over 300 MB, as for two blocks | Not built. Blocks are at their widest, and the second block now costs half |

Passes, and solves in brackets, by `numeric_bench low-rank --levels 1 -d 256`, one run each:

| the fine copy's tolerance | 3e-7 | 3e-6 | 3e-5 | 1e-4 |
|---|---|---|---|---|
| `dam` 10,000 | 3 (11) | 3 (12) | 4 (14) | 5 (14) |
| `valley-top` 10,000 | 3 (10) | 3 (10) | 4 (12) | |
| `valley` 7,000 | 3 (10) | 3 (10) | | |
| `helmholtz` 7,000 | 3 (9) | 3 (11) | | |
| `tunnel` 7,000 | 3 (21) | 4 (21) | | |
| `antennas` 7,000 | 5 (18) | 6 (20) | | |

**The floor** of any method that brings a block's terms to one worker is its fine tiles: 22 MB for this block of `dam`. We are at 2.3 times that, from 4.2. The rest is the first sketch, whose 56 samples are 3.5 times the median rank.

**A wrong guess:** that a new epoch or coordinator throws finished blocks away. In the second peak a job's epoch ended after 78 s of compressing. The next one's workers reported their blocks within a second, and only the lost ones were made again.
