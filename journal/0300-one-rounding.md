# One rounding for an attempt

**Problem.** A replay must agree to the last bit (0163), but each worker chose its kernels by timing them, and OpenBLAS chose its own by
the CPU. We confirmed the cost on eight workers, three of them on OpenBLAS: `random`, n = 3,000, FP64, d = 48, with those three killed
after two thirds of the steps. The factors had a backward error of 1.3e-3, and the job started again.

| option | |
|---|---|
| Keep unlike workers from the attempt, and no more | A cluster of two CPU generations would use only one of them for a job, and only that one's memory. |
| The least common kernel | One AVX2 machine would halve everybody's speed, and a later one could not join. |
| **Kernels that agree to the bit**, and keep out only what cannot | chosen |

**Same bits.** A vector's lanes are different *rows*, so its width never enters an entry's sum. What does is where the depth is cut, and the
eight columns that a triangular solve finishes together. So one source is compiled for both instruction sets with those fixed; AVX2
takes a patch's columns four at a time. Every fused operation is written out, and the compiler may add none. Complex products are
real ones with A doubled (the 1m method), and complex panels end in plain loops, so OpenBLAS has no part in what a replay repeats.
Timing now decides only whether splitting pays.

Gflop/s of a core on a busy Xeon, 768 × 1024 (complex: 512), by turns, the median of 21:

| | OpenBLAS, Haswell | our AVX2 | our AVX-512 |
|---|---|---|---|
| FP64, d = 256 | 41 | 41 | 73 |
| FP64, d = 1,024 | 42 | 43 | 73 |
| complex128, d = 256 | 44 | 39 | 66 |

The AVX2 kernel has not been timed on a CPU that has only AVX2.

**The rest is kept out.** A worker runs its kernels on fixed matrices and reports a digest of the bits. That covers OpenBLAS's version and core
under `own_kernels=0`, a CPU without AVX2, and a later release with other kernels, with no list to keep. An attempt records the
commonest digest, and only such workers get its tiles. It splits its products only if all its workers can and most gain; that is written
to etcd before the first step, and afterwards a worker without AMX gets no tiles. If under a quarter of the planned workers are alike, as
late in an upgrade that changes the kernels, the attempt goes on with the others and the gate decides.

**What failed.** The one line of assembly that stops GCC 12 from spilling AVX-512 sums made it keep the AVX2 ones in memory: 32 Gflop/s against
OpenBLAS's 42. There the intrinsic is right. And GCC fuses a complex product in an AVX2 clone in spite of `-ffp-contract=off`, which we saw
only in the object code; that function is no longer cloned.

Two tolerances of the complex kernels' tests were exceeded by 3 and 4%. They counted one rounding for a complex term, and now count two.
