# What a complex flop costs

**Problem.** Complex products run on our real kernels with A doubled ([0300](0300-one-rounding.md)). `numeric_bench complex` showed that the rest of a step
lagged: the multipliers ran at a third of the real rate, and the triangular solves read their factors at a third of the speed.

- The leaves of a panel were plain loops for SSE2, because GCC fuses a `std::complex` product in wider clones, and replays must agree between CPUs.
  They now work on vectors of real numbers, as x·Re f + (i·x)·Im f. The object code has no fused instruction.
- A is doubled 256 columns at a time, by the same vectors.
- Solves went to OpenBLAS, which packs the factors. Now the real kernel for narrow products reads them as they lie: A·B = A·Re B + i·(A·Im B).
- The largest modulus was summed in extended precision, one entry at a time. It now vectorizes. We did not time the old one.

Real Gflop/s of one core, for 2,304 rows and d = 256, with the real kernel's in brackets. Medians of three runs by turns, on a busy machine, where
runs of one program differed by up to a factor of two, and of three with split products; the neighbouring real figure is the better guide.

| | before | A doubled in 1.5 MiB | in 4.5 MiB (chosen) |
|---|---|---|---|
| update, complex64 | 94 (118) | 97 (119) | 101 (121) |
| update, complex64, split bf16 | 194 (326) | 168 (272) | 226 (323) |
| update, complex128 | 48 (55) | 43 (57) | 52 (60) |
| multipliers, complex64 | 41 (106) | 58 (96) | 64 (102) |
| multipliers, complex128 | 25 (45) | 29 (43) | 37 (50) |
| pivots, complex64 | 35 (76) | 53 (75) | 53 (76) |
| pivots, complex128 | 22 (35) | 25 (32) | 29 (36) |
| a solve with two columns, GB/s | 5.1 (12.8) | 8.4 (11.4) | 10.1 (12.2) |

We had expected the smaller scratch to win, by staying in the cache. It did not; it has B packed three times as often. At d = 512 the updates reach 91 and 95% of the real rate.
OpenBLAS's own cgemm is level with ours and its zgemm was 9 to 35% faster, but their bits depend on the CPU.

Whole jobs with equal flops, at ca9400d on four workers of the same busy machine, d = 256, two seeds; seconds to factor, and to solve:

| | `helmholtz`, n = 4,000 | `dam`, n = 6,350 |
|---|---|---|
| FP64 | 2.17 and 2.19; 2.69 and 2.61 | 2.12 and 1.89; 2.71 and 2.43 |
| low precision | 1.25 and 1.28; 1.67 and 1.81 | 1.08 and 1.01; 1.72 and 1.62 |

`dam` split its products there, and `helmholtz` was too small to. At n = 6,500 it did, and needed two steps of refinement.

**Left as it is.** A residual reads complex rows at 3.4 GB/s with two columns, against 5.2 for real ones, since every term needs a division and a square root.
With 1,001 load cases at n = 900, refinement took 7.9 s, against 3.6 s for the same loads on a real matrix.
