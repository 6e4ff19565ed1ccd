# Our own AVX-512 products, without Strassen

**Problem.** On the one-core AMD machines `OPENBLAS_CORETYPE=Haswell` keeps OpenBLAS to AVX2, and oneDNN has no FP64
product: 78 s of a 202 s FP64 solve on 64 of them was that kernel. The engine also wants sums of products from several
steps, and products with only the winners' few rows, for which a library packs everything anew in each call.

The variable is there because some OpenBLAS builds are wrong on some CPUs. It still governs OpenBLAS, which does the gate's
products for many right-hand sides, adjoints and complex numbers. Our kernels take the same test at start-up. A peer that
uses OpenBLAS on those machines has half the vector width, which a comparison must say.

**Design.** 24 registers hold three vectors by eight columns of C. Terms are gathered or cut to a depth of 512, B is
packed once, and the next columns of B and C are prefetched a line at a time inside the arithmetic. The split bf16
product now shares those loops (`blocked_product.hpp`).

**Measured** on a shared Xeon whose bare multiply-add loop gives 85 Gflop/s. FP64 Gflop/s of a core, in thread CPU
time, by turns, the mean of 16 cores that run at once. Compare within a pair of columns only: the pairs were measured at
different moments, and the host's other work moves everything by a quarter.

| C, steps × d | OpenBLAS | ours | OpenBLAS, Haswell | ours |
|---|---|---|---|---|
| 4000 × 512, 1 × 256 | 63 | 58 | 35 | 48 |
| 4000 × 2048, 4 × 256 | 64 | 63 | 41 | 56 |
| 256 × 4096, 8 × 256 | 39 | 59 | 37 | 55 |
| 64 × 4096, 8 × 256 | 26 | 49 | 27 | 50 |

That was commit 40a4094, which lost 2 to 10% to OpenBLAS's own AVX-512 kernel on tall shapes of a busy host. Unrolling
eight deep instead of two gave 1.00 to 1.02 times its rate, and 512 KiB of packed A instead of 1 MiB gave 1.01 to 1.05,
each tried alone, and 1.03 to 1.10 together. So the large gains are on thin shapes and where OpenBLAS is held back.

On a busy AMD Zen 5 machine, a worker's start-up measurement in FP32 gave 145 for ours against 60 for OpenBLAS. oneDNN had
given 144 against 72, so it was removed, and entry 0100 no longer applies. FP64 was not timed alone there.

**Strassen**, one level, with the sums formed while packing and the products going straight into C, is in commit 83a1a4c.

| C, steps × d | OpenBLAS | ours | with Strassen |
|---|---|---|---|
| 4000 × 1024, 1 × 256 | 74 | 72 | 69 |
| 4000 × 2048, 4 × 256 | 70 | 71 | 74 |
| 4000 × 4096, 4 × 256 | 74 | 76 | 81 |

I expected 10%. It gives 4 to 6%, only on the widest shapes, since a core's memory traffic grows by 70%. It also spreads
a large row's rounding errors to a small one, in the precision that the ladder falls back on. It was removed.

**Split bf16** gains 13 to 20% from depth, and nothing from how it prefetches: every line, every second, every fourth or
only the first of each run all lay within the noise. With 16 cores busy, at 4000 × 2048:

| steps × d | a product for each step | one sum |
|---|---|---|
| 1 × 256 | 183, 227, 215 | 176, 215, 212 |
| 4 × 256 | 181, 240, 213 | 217, 276, 252 |
| 4 × 512 | 216, 295, 264 | 224, 294, 270 |

A loop of bare AMX instructions with no loads averaged 231 and 488 in those units on two cores of this host, and reached
752 at best. Our inner loop, fed from the second-level cache, reached 745. The unit seems to be shared with other guests.
Moving a finished square into C took 16% of the time with the unit idle. Spreading it over the next square's products
changed 18 pairs of timings by −4 to +16%, with a median of +6%.

**What failed.** GCC 12 moved the 24 sums from register to register, and then spilled them: multiply-adds are therefore
one line of assembly each. Inlining the patch's loop into its caller spilled them again and cost more than half the rate.
Packing B again for each block of A took 6% of the time.
