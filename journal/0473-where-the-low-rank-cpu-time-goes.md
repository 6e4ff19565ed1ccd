# Where the low-rank method's CPU time goes, and a shortcut that cost passes

All times are of one thread on a busy machine.

**For each stored entry** a worker spends about 3 ns on the two surveys, 1.6 ns twice to scale and gather a row (for the neighbours, and to pack it), and about 1.7 ns in each
pass of refinement. At 250,000 on 256 workers, a nanosecond an entry is a quarter of a second, so we left these alone.

**The updates** are what grows: 2.6 s at n = 16,000 and 167 s at 128,000, with tiles of 512, and 347 s at 250,000 with 1,024. They are blocks³/3 products of factors with
5 to 10 columns, at 25 to 30 µs each for tiles up to 512. Hence these choices, of which only the last one's figures were kept:
- Products that thin are not packed, since packing would cost more than the arithmetic. They sum in the order of the depth, so AVX2 and AVX-512 agree to the bit.
- A tile takes the updates of 16 steps in one recompression.
- Small buffers are aligned by us, and come in sixteen sizes to an octave. The C library's aligned allocation fragmented the heap, and searched ever longer.
- The largest matrices get wider tiles ([0470](0470-tolerance-floor-and-tile.md)).

**What failed.** Most updates multiply two faint tiles, so we left out the terms of each whose product weighs less than a share of the allowed error.
`dam`, n = 16,000 in 167 blocks:

| share | 0 | 0.03 | 0.1 | 0.3 |
|---|---|---|---|---|
| CPU-seconds of the LU | 10.6 | 10.2 | 9.6 | 8.9 |
| gain per pass | 920 | 790 | 290 | 100 |

We had expected half the time and no loss. But what hundreds of steps leave out adds up in step, whereas a recompression keeps the part of a small
term that lies within the tile's span. The code was not kept.

**The panel** takes 27 ms a step at n = 128,000 with tiles of 512, 69 ms with 1,024, and 81 ms at 250,000, where the 245 panels make a chain of 20 s. Its tournament and its solve both work on all the proposed rows.
