# From which order the stand-ins use the cluster

**Problem.** A program calls `?getrf` for 3 × 3 Jacobians as well as for its model, and must get slower for neither.

`bench/run stand-ins` ran SciPy with and without the stand-in on a quiet machine with 32 EPYC cores: OpenBLAS with 16 threads, or 16 workers in four sites 25 to 40 ms apart.
The client and the emulated links used the other cores. [The manual](../docs/results.md#beside-the-peers) has the table.

- LAPACK wins at 18,000, by 8.4 s to 9.7, and loses at 26,000, by 21.5 to 14.2. So **the default is 20,000.**
- Each solve is 6 to 17 times slower than LAPACK's, which reads the factors once and verifies nothing. At 26,000, seven solves use up the gain. A program that steps in time should raise `FARSOLVE_FROM_N`.
- 10,000 took longer than 18,000, in all three runs: 14 s. The cause was not found. That order stays with LAPACK by default.
- Passing a call on could not be told from noise at n = 30 (6.7 µs), and adds 0.04 µs to its solve.

**Not measured:** matrices that do not compress, complex ones, and ScaLAPACK, which has the same default. `p?gesv` keeps 0, since a program that calls nothing else may have a static ScaLAPACK.
