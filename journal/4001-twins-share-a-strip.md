# Twins share a strip

**Problem.** An exact pass at the full size ended when its slowest reader did, at twice the median's 4.5 s ([3700](3700-where-the-time-goes-at-the-full-size.md)). A twin was asked only once the reader was late, and began from nothing, so it could hardly win.

**The decoder has little left to give.** In a worker's profile of a load case (`dam` 24,000, AVX-512), the prediction's multiply-adds take 18%, the other steps of decoding about 24%, reading slabs from the page cache 12%, and the product itself 3%.
The multiply-adds are fixed by the format: 46 a number for `dam` at the full size, which is 0.24 CPU-s a GB at AVX2's peak and 3 GHz, of the 0.54 that we measure. Fusing the product into the decoder could save a part of the 3%. We did not build it.

## Options

The times are of the pair, over the median's, if one reader is 1.7 times slower. They are calculated.

| | time | cost |
|---|---|---|
| ask the twin once the reader is late | 1.7 | |
| one call for each strip, and the twin takes the last | 1.5 | half a strip done twice |
| the coordinator deals quarters of strips | 1.3 | four times the replies: 200 MB to one worker in a first solve |
| **the twins tell each other the sums of sixteenths, and work from opposite ends** | 1.26 | 5 MB between two workers; at most a sixteenth done twice |
| decode into memory while the iteration waits | halves the median | 1 GB that no reservation covers |

A paused or dead reader has already sent what it had done, so its twin does only the rest. Each share is summed by itself, and the shares in one order, so the bits do not depend on who did which.
A twin is now asked as soon as it is free. Columns of X that are zero beside a tile are skipped, which drops eight of a first solve's fourteen.

## Measured

One load case on `dam` 16,000, with four workers on a core each of a very busy machine. Seconds for an exact pass, in three runs. Before, it is the mean of the two passes.

| | before | now |
|---|---|---|
| all alike | 0.5, 0.55, 0.5 | 0.4, 0.5, 0.5 |
| two busy loops share one worker's core | 0.95, 0.85, 0.85 | **0.6, 0.7, 0.6** |

Near passes are shared too, which we did not time. Transposed ones, patched matrices and batches with a company are not shared.
