# Recursive elimination on GEMM, and one thread

**Problem.** Every step waits for `pivot_order` and for M = A21·A11⁻¹, and the library's triangular solve
runs far under GEMM's rate. Its `getrf` also has a record of faults with NaN and subnormal pivots.

**Measured** with `numeric_bench kernels`: one Xeon core, OpenBLAS 0.3.21's SkylakeX kernels, best of seven,
on a shared machine. Milliseconds, with the copy of the panel.

| panel | GEMM of that shape | two `trsm` | `solve_from_right` | `getrf` | `pivot_order` |
|---|---|---|---|---|---|
| FP32 512 × 256 | 0.67 | 1.64 | 0.82 | 0.62 | 0.51 |
| FP32 8,000 × 128 | 2.7 | 9.3 | 3.7 | 2.6 | 2.3 |
| FP32 8,000 × 256 | 10.2 | 28.2 | 13.9 | 8.3 | 7.8 |
| FP32 16,000 × 512 | 60 | 130 | 83 | 47 | 44 |
| FP64 512 × 256 | 1.31 | 3.64 | 1.91 | 1.23 | 1.22 |
| FP64 8,000 × 256 | 20.6 | 44.3 | 25.8 | 14.1 | 14.4 |
| FP64 16,000 × 512 | 131 | 279 | 212 | 93 | 94 |

**Choice.** Halve the columns recursively, down to eight columns of plain substitution, on strips of rows that
stay in the cache. That is about twice as fast as `trsm`. Inverting diagonal blocks was not tried: it could gain
at most the remaining 20 to 40%, and it gives up backward stability where A11 is ill-conditioned.

I expected a recursive `getrf` to gain as much. It gains 0 to 20%. It stays because its pivot search compares
integers, so no NaN can produce an index out of range, and because it divides by a subnormal pivot instead of
multiplying by an infinite reciprocal.

**Subnormals.** An FP32 LU of I + exp(−|i − j|/12) at n = 1,500 took 716 ms, against 41 ms without the decay.
With subnormals flushed inside FP32 products it takes 40 ms. FP64 products keep them: the gate uses those.

**Threads.** OpenBLAS starts its pool when it is loaded, before any of our code can set a variable. A
constructor sets one thread and shuts the pool down; a test counts the process's threads.

**Passes over the input**, in GB/s at n = 32,000. `max_abs` shows what one core can read.

| rows in a block | `max_abs` | survey | `scaled_columns` FP32, FP64 | `multiply_rows` by 1, 2, 8 columns | by 128, 1,000 (GF/s) |
|---|---|---|---|---|---|
| 8 | 13.4 | 7.8 | 3.1, 1.9 | 12.3, 9.6, 4.7 | 33, 21 |
| 64 | 13.7 | 7.9 | 2.7, 2.6 | 11.8, 9.0, 5.0 | 33, 33 |

`scaled_columns` is well short of memory speed. Transposing through a patch in the first-level cache (16 × 256 to
64 × 64, with and without prefetching the input) gave 0.6 to 1.7 GB/s where the plain loop gave 0.9 to 1.5, both
on a fully loaded machine. That is no clear gain, so the plain loop stays.
