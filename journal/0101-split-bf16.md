# Trailing updates in split bf16

**Problem.** FP32 updates are most of a default solve's arithmetic, and AMX multiplies bf16 several times faster. With
x ≈ high + low, three bf16 products give a relative error of 3.8e-6, against FP32's 3.1e-7 (uniform entries, depth 601).

## The kernel
Gflop/s of the FP32 product that is replaced, in thread CPU time, best of six or seven, on a busy machine. The libraries
got one product of triple depth, and their figures leave out the splitting.

| m × n, d | sgemm | oneDNN, dense C | ours, with splitting |
|---|---|---|---|
| 800 × 256, 256 | 123 | 172 | 201 |
| 1152 × 2048, 256 | 143 | 143 | 298 |
| 768 × 2048, 512 | 133 | 204 | 300 |
| 4000 × 1024, 512 | 143 | 143 | 314 |
| 768 × 2048, 1024 | 140 | 178 | 319 |

oneDNN 2.6 uses its AMX matmul only if C is dense, which ours is not. With our stride it reached 81 to 218, and its bf16
GEMM 31 to 90, in a run where sgemm gave 85 to 155. So `split_product.cpp` is our own: it splits while it packs, and the
three products share their loads, eight for twelve multiplications. Depth blocks of 256 or 512, and 0.5 or 1 MiB of packed
rows, did not differ by more than the noise.

## Which matrices
Passes over the input until the answer is accepted, with the reference LU and d = 256. S is the scaled matrix.

| matrix | n | ‖S‖₁ / n | condition | FP32 | split |
|---|---|---|---|---|---|
| dam | 4,100 | 0.032 | 2.5e4 | 3 | 4 |
| dam | 12,000 | 0.034 | 8.8e4 | 4 | 4 |
| dam | 20,000 | 0.029 | 1.5e5 | 4 | 4 |
| bridge | 4,100 | 0.007 | 8.8e3 | 3 | 4 |
| thin-walled | 4,100 | 0.004 | 1.8e5 | 4 | 4 |
| wide-entries | 4,100 | 0.070 | 5.2e5 | 5 | 8 |
| random | 4,000 | 1.03 | 1.3e6 | 5 | 8 |
| random | 12,000 | 1.02 | 1.2e7 | 8 | 11 |
| random | 24,000 | 1.01 | 2.6e7 | 8 | 15 |

At n = 32,000 a pass costs about a second and splitting can save five or six, so `random` would lose, or even fall back
to FP64. The survey gives ‖S‖₁ before anything is factored. **Choice:** split only if ‖S‖₁ ≤ 0.05 n and n ≥ 6,000, on
the workers that measure it 30% faster. The first bound lies between `dam` and `wide-entries`; the second is a judgement.
No other family under the first bound took more than one extra pass at n = 4,100, or changed its verdict.

I expected split factors to give up at a tenth of FP32's condition number. On an unsupported body whose diagonal was
stiffened less and less (n = 3,000), they took 5, 8 and 13 passes against 4, 7 and 10 at 8e6, 8e7 and 8e8, and both gave
up at the next step. GCR removes a few bad directions either way. A matrix with a small ‖S‖₁ and many of them may still
need FP64 where FP32 would have done. There is no FP32 rung in between, since every singular model would pay for it.

The gate is unchanged: it judges x against the stored input. The attempt's precision reads `bf16x3` once any worker splits.

## On a cluster
n = 12,000, four workers, one run each on an overloaded machine. All solved in the first attempt.

| | precision | factor, s | refinement steps | workers' user CPU, s |
|---|---|---|---|---|
| dam, before | fp32 | 8.9 | 2 | 22.1 |
| dam | bf16x3 | 5.8 | 3 | 16.6 |
| random, before | fp32 | 10.3 | 6 | 26.3 |
| random | fp32 | 7.6 | 6 | 24.2 |

`random` does the same arithmetic in both runs, so its rows show the noise: trust the CPU time, not the seconds.
