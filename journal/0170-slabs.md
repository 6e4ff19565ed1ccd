# Fewer bands, cut into slabs

**Problem.** After the factorisation at n = 32,000 on 16 workers, `dam` took another 7.5 s and `random` in FP64 5.1 s:
1.2 to 1.9 s to gather the bands, and 1.1 to 2.0 s for each solve while the condition estimate ran beside it. The full size
looked far worse. If each of 256 workers pauses for 2 s in 30, seventeen are paused at any time, so whatever waits for all of
them waits for nearly 2 s. [Journal 0005](0005-banded-solves.md) does that once for each of 2√W bands in each triangle.

**What a wait costs** under those pauses: for all workers about 1.9 s, for one about 0.07 s (a fifteenth of the time, for 1 s on
average). The table is calculated from those two figures, for one FP32 triangle at n = 250,000. Only the last row was built.

| design | waits for all | waits for one | seconds | price |
|---|---|---|---|---|
| 31 bands, one owner each (as it was) | 31 | 31 | 61 | |
| 8 bands, each triangle on its own worker | 7 | 8 | 14 | 2 GB through one link; FP64 does not fit |
| every tile on two workers, first answer wins | short ones | | about 8 | a second copy of the factors; FP64 does not fit |
| all of the factors moved into 16 × 16 contiguous blocks | 0 | 32, and near misses | about 9 | the same, across the WAN |
| **4 bands of 19 slabs** | 3 | 76 | 11 | 1 GB on 76 workers |

Leaving out a paused worker's sums, and letting refinement make up for it, would lose most of the digits that a step gains.

**Choice.** A band's diagonal block is cut into slabs of columns, each on its own worker, all in one site. Inside a band only
the owners wait for each other. Memory fixes bands × slabs, and the two kinds of wait then balance at 30 slabs a band: three or
four bands in FP32, four to seven in FP64. The slabs are gathered during the last third of the steps, when cores and links are
mostly idle. The last band cannot be, so it is about half as wide, and arrives during the first solve. The price on 16 workers is
0.11 of the matrix more between sites in FP64 (1.64 to 1.75), and 0.04 in FP32.

**The products were bound by packing.** A solve reads the factors once for two to eight columns. GB/s of factors on one core, for tiles of
8,003 × 256 out of cache:

| columns | FP32 library | FP32 own loop | FP64 library | FP64 own loop |
|---|---|---|---|---|
| 1 | 13.2 | 13.9 | 12.7 | 13.8 |
| 2 | 5.6 | 14.8 | 9.2 | 15.3 |
| 4 | 5.7 | 15.6 | 9.1 | 14.6 |
| 8, adjoint | 6.3 | 10.3 | 7.6 | 10.3 |

The libraries were oneDNN and OpenBLAS. Without prefetching, the own loop fell to 11.0 GB/s at four columns in FP64.

**Measured**, in seconds after the factorisation. The machine's other cores were overloaded, and each figure is one run.

| case | before (6b37e46) | after |
|---|---|---|
| 16 pinned workers, n = 32,000, `dam` | 7.5 | 3.9 and 4.1 at 844df71; 2.9 with [journal 0171](0171-loading-and-passes.md) |
| the same, `random` in FP64 | 5.1 | 2.5, 2.7, 2.7 |
| 64 workers on 16 cores, all pausing, n = 12,000, `dam` | 120 | 15 |

On 64 separate machines, `dam` at n = 64,000 took 5.5 s instead of 11.2, and `random` in FP64 7.4 s instead of 12. With all of them pausing,
`dam` at n = 125,000 took 66 s. A worker peaked at 3.0 GB in that run, so a slab is now held to about a quarter of a share in FP64, not a third.

**Pauses still cost too much on 16 workers.** With all pausing, `dam` took 4.7 s instead of 3.1, and `random` in FP64 10.1 s instead of 2.9; loading
took 6 s instead of 2 in both. Nobody is paused for only a third of the time, and every band needs everybody. Only a second copy of the
factors would change that.

The slabs and the scaling stay with the factors, so a new load case on `dam` took
2.7 s after a first solve of 21.0.

**Not done.**
- Giving a slab's two triangles to different workers would halve the waits for one, by calculation 5 s of the 32 that a step of
  refinement takes at the full size under pauses. Starting the first forward sweep in the tail would save 11 s, once.
- Many load cases spend two thirds of each step on the links and in the coordinator. Refining two halves of a batch side by
  side took 49 and 35 s against 27 and 42 s (349 columns, n = 12,000): noise hid any gain, so it was left out.
- A thousand load cases at n = 32,000 in FP64 took 100 s, on an overloaded machine. That path was not improved.
