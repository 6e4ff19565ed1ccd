# Examples with the same bits on every machine

**Problem.** Several machines upload rows of one example, and a repeated upload with other bits is refused as
other data. LAPACK's `dlatms`, as Debian ships it, is not repeatable across machines. One call (n = 1,003, one
seed) gave four different matrices:

| setting | SHA-256 starts |
|---|---|
| OpenBLAS's Haswell kernels, one thread | 45612b63 |
| three threads | 506a6bb7 |
| Prescott kernels | a52a517c |
| Haswell, with glibc told that the CPU has no FMA or AVX2 | 9f1d182d |

The last row shows that fixing the BLAS is not enough: glibc picks its `log`, `cos` and `pow` by CPU too.

**Options.**
- Round the entries to fewer bits. That destroys a condition number of 1e14, and only makes differences rarer.
- Write our own generator. We do, for large sizes, but LAPACK's is the independent one.
- Seal the static libtmglib and the reference BLAS into one object that exports three symbols, give it the
  singular values ready made, and replace its normal deviates by sums of uniform ones. Chosen. It takes 1.0 s
  at n = 1,003, against 0.6 s on OpenBLAS.

Our own families use only operations that IEEE 754 rounds exactly, compiled without contraction.

**Check.** A unit test holds one fingerprint of all families. It is unchanged with the Prescott kernels and FMA
hidden from glibc, and under Valgrind, whose CPU has no AVX-512.
