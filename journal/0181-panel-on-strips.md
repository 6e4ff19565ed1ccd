# Pivoting and multipliers on packed strips

**Problem.** Every step waits for a proposal, its merges, the LU of A11 and M = A21·A11⁻¹. Recursion on a library's GEMM
(entry 0020) packs the panel again at every level, and inherits AVX2 where OpenBLAS is held to it.

**Design.** The panel is packed once, into strips of three vectors' height, and every product reads it there. A triangular
solve finishes eight columns in the registers that summed them. Nothing is inverted, and the pivots are still LAPACK's.

**Measured** as in entry 0180, at commit 40a4094: Gflop/s of a core, before and after, with 16 cores busy.

| | FP32 | FP64 | FP32, Haswell | FP64, Haswell |
|---|---|---|---|---|
| multipliers, 2000 × 256 | 67, 93 | 31, 46 | 63, 128 | 28, 56 |
| multipliers, 4000 × 1024 | 78, 107 | 37, 60 | 68, 131 | 35, 65 |
| proposal, 2000 × 256 | 45, 55 | 22, 25 | 51, 74 | 23, 34 |
| proposal, 8000 × 256 | 47, 52 | 22, 21 | 51, 68 | 22, 27 |
| proposal, 4000 × 1024 | 62, 58 | 35, 33 | 60, 70 | 31, 39 |
| merge, 512 × 256 | 35, 48 | 17, 23 | 39, 63 | 20, 29 |
| merge, 2048 × 1024 | 50, 48 | 26, 24 | 61, 69 | 27, 32 |
| LU, 1024 × 1024 | 45, 34 | 22, 18 | 57, 47 | 26, 23 |

The multipliers now run at the rate of a product. **Pivoting does not**, and I had expected it to: it gains little against
OpenBLAS's AVX-512 kernels, and the LU of a wide A11 loses a few milliseconds. Its products are only 55% of its time. The
rest is memory: moving a pivot row touches a cache line for each entry (5 to 20%), packing takes 4 to 11%, and gathering
the chosen rows 4 to 9%.

**Not built.** Choosing an FP64 panel's pivots in FP32 would halve a proposal, which at 2000 × 256 takes 3 ms of a step that
spends about 100 ms on the network. But the pivots are good only if the *whole* panel's least singular value is well above
FP32's round-off, which no proposer can see, and FP64 is what the ladder uses for the matrices where it is not.

**A test that passed by luck.** A system with two nearly equal rows had to converge in FP32, and with the new rounding it
did not. Of 40 sizes, 12 converged before and 11 after. The test now takes all 40.
