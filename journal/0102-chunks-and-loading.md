# The shape of FP64 updates, and the speed of loading

**Updates.** OpenBLAS packs A12 anew for each chunk of rows, so short chunks are slow however wide they are. Median
Gflop/s of nine runs, in thread CPU time, with C out of cache and a stride of 8,003:

| d | columns | 768 rows | 1,152 | 2,304 | 4,608 |
|---|---|---|---|---|---|
| 256 | 256 | 54 | 61 | 64 | 66 |
| 256 | 512 | 60 | 66 | 69 | 70 |
| 256 | 2,048 | 60 | 64 | 69 | 73 |
| 512 | 512 | 60 | 64 | 68 | 69 |
| 512 | 2,048 | 59 | 64 | 71 | 73 |

For a given duration, a chunk should be tall rather than wide.

**Loading.** I guessed that `scaled_columns` was bound by its scalar transposition, and tried fixed blocks of 16 × 8 for the
compiler to vectorize, with the input prefetched. That was slower: 2.8 GB/s against 3.7 in FP32, and 2.4 against 3.2 in
FP64 (n = 32,000, parts of 64 rows, best of eight, by turns). The function stays as it was. At that rate it takes each of
16 workers about 0.15 s.
