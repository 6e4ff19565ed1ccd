# One decoding a round

**Replaced in part:** [4021](4021-compressing-from-the-coded-factors.md) compresses from the coded factors, and [4000](4000-one-exact-pass.md) needs only one exact pass.

**Problem.** A block's compressor asks readers for sketches of its rows, perhaps for wider ones, and then for skeleton rows ([1281](1281-strips-pull-their-rows.md)). A row of a coded strip costs the decoding of the whole strip: 1 GB and half a second at n = 250,000.
There a strip has rows of 5.8 blocks ([3770](3770-the-senders-strips-are-not-the-solvers-blocks.md)), so two rounds would decode it 12 times, and each would scatter a gigabyte into whole rows.

**Runs are made from tiles.** A sketch is linear, so `TilePacker` adds each decoded tile to the sums of the blocks that its columns belong to, eight rows to a vector. It copies only the entries that are wanted, and never holds a row.
For a strip of 512 × 250,880, on one busy core and without the decoding:

| round | CPU-s | held, calculated |
|---|---|---|
| 56 samples | 0.16 | 60 MB |
| 96 samples | 0.17 | 100 MB |
| skeleton rows, and 8 whole tiles | 0.04 | 65 MB |

Fetching the next rows' sums ahead took the adding for 96 samples from 0.16-0.20 s to 0.13. Laying the sums out by block gained nothing. Fresh pages cost up to 0.2 s more.
It works from the exact entries, so a block's bits depend on the cut, but not on the coding, the reader, or who else has asked.

**One decoding serves all who wait.** The first sketches every row, and keeps those that nobody has asked for yet. For the later rounds we tried two rules, on `dam` 24,000, which has three rounds and about 47 strips. Eight workers shared four busy cores, for one run each.

| a later decoding begins | decodings | for each strip |
|---|---|---|
| at each request (calculated) | | 12 or more |
| once no request has come for as long as a decoding takes | 341 | 7.3 |
| **once all that have had their sketches have asked again,** or after up to 2.5 s with no request | 143 | 3.0 |

The first rule is the classical answer to renting skis, and was our wrong guess. A worker goes through its blocks one after another, so their requests are spread over the whole round, and its core has other work meanwhile.
The first run at the full size had that rule, uneven homes, and machines without AVX-512. Compressing took 33 s there, against 18 raw.
The median block waited 7.7 s for its sketches and 7.6 for its rows, while a plain pass was half done after 5 to 6 s. So decoding at 1.7 s a GB was most of it, and the new rule can only shorten the second round. It has not run at that size.

**Even shares.** Strips differ severalfold in rows. Dealt in turn, the busiest of 124 homes of `dam` 250,000 has 1.35 times the mean, and of 64 homes 1.24, in every pass. Now the largest go first, each to the home that has least, and readers are dealt by rows too.
A block goes to the worker that reads most of its rows, if that has room. Neither was timed alone. No worker is judged slow by a coded matrix: its two or three strips end together, and gave paces of up to 126 GB/s.

**Ties of columns.** Mixing cancels up to ten digits, so it must come before the sums. A tie that lies in one tile is mixed there, and only the others are held to the end.
In `antennas` every column is in a tie of 24, and mixing took a third of the reference's time while it compressed. It is now done in vectors, to the same bits, for raw matrices too.

**Checked.** 25 families at n = 6,000 were solved raw and coded on four workers, with sketches and skeleton rounds. In the 24 whose attempts we read, the coded one took no more attempts, and none went dense.

## Not built

| | gain at the full size on 128 workers with AVX-512, calculated | why not |
|---|---|---|
| later rounds from the tiles' own factors, without residuals | 1.5 to 3 s | the factors need not be near the tile, so each must first be checked by a decoding. Two codings of a slab would give other bits |
| the fine copy from those factors, left at the strips | 5 to 6 s: 33 GB fetched become 13, and a pass is saved | every holder needs all of x in each of 20 products, which gives half of that back, and far more with many right-hand sides. Ties, transposes and patches would keep the present copy beside it |
| one exact pass | 2 to 4 s | even a copy good to 1e-15 takes two on `dam` 12,000, as one good to 1e-9 does: one finds the residual that gives x its last digits, and the gate must see the x that is returned. With one, x would be about as good as the copy, or the gate would rest on a bound |
| the wider sketches in the first decoding | a decoding, where there is a third round | 80 MB more to keep for each strip |

Without AVX-512 a decoding took two to three times as long, and so these gains would be larger: the first two are the next things to try.

**The floor** for two rounds is two decodings, 0.9 to 1.1 CPU-s for a GB with the packing: about 4 s on 128 workers with AVX-512. The fetching and the compressors' work add about 5 s (calculated).
