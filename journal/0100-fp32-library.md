# Which library multiplies FP32 matrices

Superseded by entry 0180: oneDNN is no longer used.

**Problem.** The one-core machines have AVX-512, but set `OPENBLAS_CORETYPE=Haswell`, which we respect. OpenBLAS then
uses AVX2 there. oneDNN picks its own kernels.

**Measured** on a busy Xeon, in Gflop/s of thread CPU time, best of six, by turns. C is m × n and the depth is d.

| m × n, d | OpenBLAS, SkylakeX | `dnnl_sgemm` | OpenBLAS, Haswell | `dnnl_sgemm` |
|---|---|---|---|---|
| 2000 × 16, 16 | 90 | 114 | 49 | 92 |
| 800 × 256, 256 | 130 | 141 | 60 | 91 |
| 2000 × 512, 512 | 128 | 115 | 93 | 114 |
| 4000 × 1024, 512 | 134 | 115 | 91 | 123 |
| 2000 × 2048, 1024 | 141 | 140 | 76 | 131 |

Neither always wins. Nothing here was measured on the AMD machines themselves, where the gain depends on the width of
their vector units.

**Choice.** Each worker times both when it starts, logs the rates, and then tests the one it chose. Without that call
the choice is OpenBLAS, so tests and the simulation do not depend on a clock. `dnnl_sgemm` rather than a matmul
primitive: the height of C changes at every step, and it needs no cache of shapes. OpenMP's thread limit belongs to the
calling thread, so each call sets it.

**A wrong guess.** oneDNN first had to win by 15%. With OpenBLAS unrestricted, four workers measured it 10 to 14% ahead,
so like machines would sometimes have chosen differently, for no gain on large shapes. The margin is now 25%. Against the
Haswell kernels, four workers measured 53 to 68%.
