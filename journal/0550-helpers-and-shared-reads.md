# Helpers refine batches side by side, and their products share one read of A

**Problem.** A hundred load cases at n = 125,000 had not ended after 175 s ([0462](0462-going-on-without-a-worker.md)). A right-hand side takes 80 MB while it is refined at the full size, so the
coordinator had room for seven, and each batch made its own seven passes. In each, the workers idled while the coordinator swept the slabs and compared, and the other way round.

| option | |
|---|---|
| wider batches on the coordinator | 8 GB, and 1.5 GB through one worker in every pass |
| the vectors spread by rows over all workers | every dot product and norm of the gate becomes a wait for all of them |
| a helper for each batch, with passes of its own | 17 reads of A where one would do, at 0.5 s each or far more from disk |
| helpers in lockstep, with one joint product | sweeps and products do not overlap, and all wait for a lost helper |
| **helpers that run freely, and workers that share their reads** | no helper knows of another |

A helper runs the code that the coordinator does, gate included, on 12 MiB of b. Each has its own tree for x, with other relays. A worker goes round its parts, and multiplies each by every x that
is waiting, so the busier it is, the more it shares. Helpers and the slabs' holders leave their parts to the other copies. The checksum that follows b and x is taken beside the helper's gate, so it
covers both journeys. A job without a certificate solves one right-hand side first, with the probe.

**The product.** At the full size a part has 8 rows, so x came from memory once for every part, and with few columns once for every row. We now multiply 32 rows by all columns in tiles of 4 × 3 dot products.
Seconds for one worker's rows, from memory, on a busy machine:

| columns | 1 | 4 | 6 | 25 | 100 |
|---|---|---|---|---|---|
| before: our dot products up to 4, then OpenBLAS with its AVX2 kernels, a part at a time | 0.31 | 0.63 | 1.25 | 2.6 | 10.1 |
| that, on 32 rows | | | | 1.7 | 5.2 |
| tiles | 0.17 | 0.27 | 0.29 | 0.93 | 2.7 |
| tiles, with AVX2 only | 0.26 | 0.37 | 0.41 | 1.4 | 5.9 to 8.8 |

An entry's bits no longer depend on what is multiplied beside it, which sharing needs. Our first version used 512-bit vectors everywhere, and took 17 s with AVX2.

**The tree asked everybody.** A worker asked its uncle and grandparent for a chunk 0.35 s after its parent. Eight levels down, the first chunks always take longer than that, so they could come three times.
It now asks them only *whether* they have it, and for the bytes once they have had it for a while.

**Measured** with `dam` 125,000 on 64 machines, which gives each worker the full size's rows. One run each, and the answers were checked independently.

| seconds | before | now |
|---|---|---|
| a hundred load cases, by the client's clock | over 175 | **80**, of which 68 refining, on 9 helpers |
| refining in the first solve | 16.7 | 16.9 |
| one load case | 9.7 | 24: its first pass found A out of the page cache and took 9.7, and the others 2.1 each |

Each of the six rounds takes 11 s, and the workers' cores are the limit. By their counters, about 3.7 s go on multiplying, 2 on reading, and the rest on x and on waiting for the slowest.
They read their rows about 2.4 times a round, where we had guessed little over once. The full size doubles the bytes of x, so **we expect about 110 s there, which would miss the 90**.
The new product and the quieter tree gained nothing for one load at this size: a pass waits 1.3 to 1.8 s for its slowest reader, while the median takes 0.55.

**Not built.** Only a pass that may stop needs |A|·|x|, which is half of the arithmetic. Sending x as a correction in 32 bits would halve its bytes, and the gate could still see the exact x. But a worker that stands in for another has not seen the earlier passes.
