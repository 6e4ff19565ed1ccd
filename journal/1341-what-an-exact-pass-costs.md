# What an exact pass costs

**The roofline,** for one of 256 workers at n = 250,000: 1.95 GB of rows, 120 MB/s each way, and about 110 Gflop/s in FP64.

| seconds | one column | four | a hundred |
|---|---|---|---|
| the rows, from memory | 0.15 | 0.15 | 0.15 |
| the signed sums | 0.005 | 0.02 | 0.45 |
| x, once through the link | 0.02 | 0.07 | 1.7 |

On the machines, the median worker took 0.4 s for one column and 0.65 for four, and a pass 1.3 to 1.5 s. The difference is the slowest machine, and the sums' way through the coordinator's one core.
With one copy of a part, nothing can stand in for a paused worker, so under pauses each pass takes up to 2 s more.

**Many columns.** The old kernel formed dot products, and reduced their lanes in extended precision after every 1,024 terms. The new one turns 16 rows so that a register holds one entry of each, as a matrix product does.
|A||x| is summed in FP32, and lowered by 2⁻¹⁵, so it is never too large and the gate is never laxer. A row or column whose entries span more than 2¹¹⁵ goes to the old kernel. CPU-seconds for a worker's rows, on a busy machine:

| columns | 6 | 24 | 102 |
|---|---|---|---|
| real, n = 250,000, 48 rows at a time | 0.28 → 0.23 | 0.63 → 0.46 | 2.04 → 1.45 |
| complex, n = 105,000, 45 rows | 0.20 → 0.09 | 0.37 → 0.21 | 1.31 → 0.78 |

We had expected 0.7 for 102. In the profile, the signed tiles have half of the time, the absolute ones a seventh, and most of the rest is bringing x from memory once for every group of rows.
Leaving |A||x| out of the first pass would gain no more than FP32 does, and that pass's terms tell the second cycle where to stop.

**Bytes,** by calculation:

| | before | now |
|---|---|---|
| sent by a relay of x | twice its size | once: even and odd chunks go down two trees, whose relays are each other's leaves |
| the first pass of a wide batch | 8 bytes an entry | 4 |
| through the head of a branch, in a product with the adjoint of four columns | 128 MB out and 256 MB in | about 25 MB each way: y goes down the trees, and the sums are added in 16 slices |
| a paused relay is passed by after | 0.35 s, or 0.9 for a helper | about 0.2, when it misses a ping |

**A cold matrix.** A load case's first pass took 5.5 s on the machines, and its second 1.3, since making the parity had evicted the rows. Workers now read ahead while the first cycle runs.
The disk layer keeps a matrix from evicting itself, so the order of a pass does not matter.
