# One compressor for the rough tiles and the fine copy

**Problem.** After skeleton rounds, refinement takes a dozen products with A, of 500 GB each. A copy with more digits could take their place. The old compressor worked in FP32,
through Gram matrices, on 16-bit rows, and never checked a skeleton against anything but the sketch that chose it. It could not give more than four digits.

Unless a line says otherwise, figures are CPU times and bytes for one strip of `dam` at n = 250,000 (990 rows, 245 tiles), on one thread of a busy machine.

**What we built.**
- **Sparse sketches.** A row of Ω has four entries ±1, so the width costs nothing, and four dense *probes* follow. Eight tiles go through a vector's lanes at once.
  Scaling, permuting and sketching a row costs 1.1 ns an entry from the cache and 1.9 from memory, at any width. By calculation, a dense sketch of 96 columns alone would add 2.9.
- **Pivoted Gram-Schmidt on the sketch, in FP64.** The probes are carried along and choose nothing, so they give the true error after every term, with all the magnification of interpolating.
  A tile whose probes stay above the tolerance comes whole. So a collision in the sparse sketch costs bytes, and never digits.
- **Terms in the order of their weight.** The rough tile is cut from the first few. The rough strip has the same size whatever the route: 10.9 MB at every width and tolerance below.
- **Runs of whole bytes.** Each run of a row, and each vector of a term, gets the 0 to 6 bytes that its allowed error needs. A fine tile's numbers average under 3 bytes. Tied rows get as many more as their weights magnify.
  Nothing chooses between FP32 and FP64.

| fine tolerance | samples | tiles that come whole | MB fetched: sketches + rows | CPU s | the copy, MB | a row's largest error in a product |
|---|---|---|---|---|---|---|
| none | **40** | 12 | 24 + 32 | 0.5 | | 3e-3 |
| none | 80 | 9 | 44 + 25 | 0.5 | | 4e-3 |
| 3e-7 | 48 | 26 | 44 + 113 | 0.8 | 41 | 5e-6 |
| 3e-7 | **56** | 18 | 50 + 86 | 0.8 | 45 | 5e-6 |
| 3e-7 | 80 | 13 | 70 + 69 | 0.7 | 40 | 6e-6 |
| 1e-9 | 64 | 50 | 73 + 264 | 1.3 | 84 | 1e-8 |
| 1e-9 | 80 | 26 | 90 + 160 | 1.0 | 86 | 1e-8 |
| 1e-9 | **96** | 17 | 107 + 124 | 1.2 | 85 | 1e-8 |
| 1e-9 | 128 | 13 | 141 + 107 | 1.4 | 85 | 1e-8 |

At 1e-9 the median rank is 41, nine tiles in ten are under 72, and six stay dense. The whole copy took 17.6 GB, 3.5% of A. At n = 48,000 a strip (495 rows, 94 tiles) fetches 11, 30 and 52 MB
at the three bold settings, takes 0.1, 0.2 and 0.25 s, and keeps a copy of 12 or 21 MB. The cost model is fitted to these two orders.

**Widths that adapt.** One width cannot serve every matrix. In `valley-top`, at six elements a wavelength, 41 of 47 tiles were too wide for 40 samples even at the rough tolerance, and came whole: 51 MB a strip at n = 24,000.
Now a strip with over a quarter of its tiles open, beside twelve near ones, asks for sketches of twice the width and 16 more, of only those: 32 MB. That is a third read of A and two more waits, so `dam` must not need it, and complex matrices begin with 32 more samples.
We did not adapt each tile's width in a first round. A reader sees only its own rows, and cannot know a tile's rank. By the table's ranks, perfect widths would save a tenth of the bytes: the ten nearest tiles dominate.

**Noise.** A strip gives up a digit at a time while the fine digits would add over a quarter of its entries to what it fetches, and past 4e-6 it gives up the copy. That one rule serves noisy entries, float32 and high ranks.
Relative noise of 3e-7 leaves a copy with five to seven digits, and 1e-4 none. The copy's tolerance is that of its worst strip. `dam` at 20,000 drops to 1e-6 by this rule, since half of its tiles are near ones.

**A matrix that does not compress** is given up after its sketches, before any tile comes whole. We first judged by the narrow sketch, and extrapolated its errors. But a wave's singular values stay level up to its rank,
which looks exactly like noise, so only the wider sketch may say so.

**What failed.**
- Half of the CPU time goes on the near tiles, in products of a wide sketch with one vector. We blamed the thin kernel's walk along rows, and wrote one that streams columns: 0.47 s against 0.50, within the noise.
  It is the cache's bandwidth. Choosing several pivots a pass should help, and was not tried.
- Prefetching a cold row in its own order before the gather: 0.48 s against 0.48.
