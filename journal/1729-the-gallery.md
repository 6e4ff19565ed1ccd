# The gallery of hard matrices at 1e1ba22

```sh needs=time
bench/run gallery --clients 6     # commit 1e1ba22
```

**766 jobs on 66 families: 610 solved, 156 refused with a reason, 0 fell short.** [examples.md](../docs/submitting.md#the-examples) describes the families; the last six are complex.
They ran with security on, on 16 workers in four sites with no delay between them, each with `--precision auto` and with `fp64`, at
n = 2 (d = 1); n = 97 (d = 1, 7); n = 1,021 (d = 33, 256); n = 4,099 (d = 128).
The families from LAPACK's generators stop at n = 4,096. LAPACK is dgesvx, or zgesvx for a complex system.

A job falls short unless all of these hold:

- A regular family is solved, and so is whatever LAPACK solves with INFO = 0, BERR ≤ 100·n·ε and FERR < 0.1.
- Both backward errors are under 100·n·ε. They are also under 10ε (2.2e-15), or else within ten times
  LAPACK's and ten times what the job reported.
- A singular family fails, with a reason and no x.

The errors are normwise / componentwise. Those of both solvers are recomputed from their x in extended
precision, and the worst over the solved jobs is shown. The condition (scaled, in the 1-norm) is at the
largest n. The attempts are those of that n's `auto` job, as precision, d and outcome. Where b = 0, LAPACK
reports BERR = 1, so it does not count as solving.

| family | we solve | our errors | our condition | LAPACK solves | its errors | its condition | our attempts |
|---|---|---|---|---|---|---|---|
| dam | 12 of 12 | 1e-17 / 6e-16 | 2e+04 | 12 of 12 | 1e-17 / 2e-15 | 2e+04 | fp32 128: solved |
| bridge | 12 of 12 | 5e-26 / 5e-16 | 9e+03 | 10 of 12 | 2e-25 / 2e-15 | 6e+03 | fp32 128: solved |
| thin-walled | 12 of 12 | 2e-17 / 5e-16 | 2e+05 | 12 of 12 | 2e-17 / 1e-15 | 2e+05 | fp32 128: solved |
| unsupported-balanced | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: ill_conditioned → fp64 128: singular |
| unsupported-unbalanced | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: ill_conditioned → fp64 128: singular |
| random | 12 of 12 | 1e-16 / 5e-16 | 3e+06 | 12 of 12 | 2e-17 / 1e-16 | 3e+06 | fp32 128: solved |
| zero-rhs | 12 of 12 | 0e+00 / 0e+00 | 3e+06 | 0 of 12 | – | – | fp32 128: solved |
| dominant | 12 of 12 | 3e-16 / 5e-16 | 2e+00 | 12 of 12 | 1e-15 / 2e-15 | 2e+00 | fp32 128: solved |
| zero-diagonal | 12 of 12 | 1e-16 / 6e-16 | 2e+07 | 12 of 12 | 2e-17 / 8e-17 | 2e+07 | fp32 128: solved |
| signs | 12 of 12 | 2e-16 / 6e-16 | 4e+05 | 12 of 12 | 2e-17 / 7e-17 | 3e+05 | fp32 128: solved |
| permutation | 12 of 12 | 7e-17 / 1e-16 | 2e+00 | 12 of 12 | 4e-17 / 5e-17 | 2e+00 | fp32 128: solved |
| lower-triangular | 12 of 12 | 5e-17 / 2e-16 | 1e+03 | 12 of 12 | 7e-17 / 4e-16 | 9e+02 | fp32 128: solved |
| anti-triangular | 12 of 12 | 4e-17 / 2e-16 | 1e+03 | 12 of 12 | 1e-16 / 4e-16 | 1e+03 | fp32 128: solved |
| tridiagonal | 12 of 12 | 2e-16 / 3e-16 | 1e+07 | 12 of 12 | 9e-17 / 1e-16 | 1e+07 | fp32 128: solved |
| arrow | 12 of 12 | 6e-17 / 6e-16 | 4e+05 | 12 of 12 | 1e-17 / 1e-16 | 4e+05 | fp32 128: solved |
| orthogonal | 10 of 10 | 2e-16 / 2e-16 | 9e+02 | 10 of 10 | 7e-17 / 1e-16 | 7e+02 | fp32 33: solved |
| condition-1e4 | 10 of 10 | 2e-16 / 5e-16 | 8e+05 | 10 of 10 | 5e-17 / 1e-16 | 5e+05 | fp32 33: solved |
| condition-1e8 | 10 of 10 | 2e-16 / 6e-16 | 6e+09 | 10 of 10 | 4e-17 / 1e-16 | 3e+09 | fp32 33: ill_conditioned → fp64 33: solved |
| condition-1e12 | 10 of 10 | 9e-17 / 3e-16 | 2e+13 | 10 of 10 | 4e-17 / 1e-16 | 2e+13 | fp32 33: ill_conditioned → fp64 33: solved |
| condition-1e18 | 0 of 10 | – | – | 0 of 10 | – | – | fp32 33: ill_conditioned → fp64 33: singular |
| one-small-value | 10 of 10 | 2e-16 / 5e-16 | 9e+11 | 10 of 10 | 5e-17 / 1e-16 | 7e+11 | fp32 33: ill_conditioned → fp64 33: solved |
| one-large-value | 10 of 10 | 4e-17 / 2e-16 | 1e+12 | 10 of 10 | 3e-17 / 9e-17 | 7e+11 | fp32 33: ill_conditioned → fp64 33: solved |
| positive-definite | 10 of 10 | 6e-17 / 2e-16 | 3e+07 | 10 of 10 | 6e-17 / 1e-16 | 3e+07 | fp32 33: solved |
| indefinite | 10 of 10 | 2e-16 / 6e-16 | 7e+07 | 10 of 10 | 7e-17 / 2e-16 | 3e+07 | fp32 33: solved |
| upper-triangular | 10 of 10 | 2e-17 / 2e-16 | 2e+04 | 10 of 10 | 4e-17 / 1e-16 | 1e+04 | fp32 33: solved |
| graded | 10 of 10 | 8e-17 / 6e-16 | 9e+05 | 10 of 10 | 3e-17 / 9e-17 | 6e+05 | fp32 33: solved |
| sparse | 10 of 10 | 6e-17 / 2e-16 | 4e+04 | 10 of 10 | 1e-16 / 3e-16 | 4e+04 | fp32 33: solved |
| large-condition-1e6 | 12 of 12 | 2e-16 / 5e-16 | 2e+08 | 12 of 12 | 8e-17 / 2e-16 | 1e+08 | fp32 128: solved |
| large-condition-1e10 | 12 of 12 | 2e-16 / 6e-16 | 1e+12 | 12 of 12 | 1e-16 / 4e-16 | 7e+11 | fp32 128: ill_conditioned → fp64 128: solved |
| huge | 12 of 12 | 3e-16 / 6e-16 | 3e+06 | 12 of 12 | 8e-17 / 2e-16 | 3e+06 | fp32 128: solved |
| near-overflow | 12 of 12 | 3e-16 / 7e-16 | 3e+06 | 12 of 12 | 6e-17 / 1e-16 | 3e+06 | fp32 128: solved |
| tiny | 12 of 12 | 2e-16 / 6e-16 | 3e+06 | 12 of 12 | 8e-17 / 2e-16 | 3e+06 | fp32 128: solved |
| subnormal | 12 of 12 | 2e-16 / 5e-16 | 3e+06 | 12 of 12 | 8e-17 / 2e-16 | 3e+06 | fp32 128: solved |
| scaled-rows | 12 of 12 | 2e-16 / 7e-16 | 3e+06 | 12 of 12 | 3e-17 / 1e-16 | 3e+06 | fp32 128: solved |
| scaled-columns | 12 of 12 | 6e-32 / 3e-16 | 5e+06 | 12 of 12 | 2e-32 / 1e-16 | 4e+06 | fp32 128: solved |
| scaled-both | 12 of 12 | 1e-31 / 5e-16 | 5e+06 | 12 of 12 | 5e-34 / 2e-16 | 4e+06 | fp32 128: solved |
| extreme-rows | 12 of 12 | 7e-17 / 6e-16 | 3e+06 | 12 of 12 | 1e-17 / 2e-16 | 3e+06 | fp32 128: solved |
| wide-entries | 12 of 12 | 1e-16 / 4e-16 | 2e+06 | 12 of 12 | 2e-16 / 5e-16 | 2e+06 | fp32 128: solved |
| zero-slices | 12 of 12 | 8e-17 / 6e-16 | 6e+04 | 12 of 12 | 4e-17 / 1e-16 | 6e+04 | fp32 128: solved |
| deficient-slices | 12 of 12 | 7e-17 / 6e-16 | 2e+07 | 12 of 12 | 4e-17 / 2e-16 | 1e+07 | fp32 128: solved |
| clustered-pivots | 12 of 12 | 4e-16 / 6e-16 | 1e+00 | 12 of 12 | 2e-15 / 3e-15 | 1e+00 | fp32 128: solved |
| strided-pivots | 12 of 12 | 4e-16 / 5e-16 | 1e+00 | 12 of 12 | 1e-15 / 3e-15 | 1e+00 | fp32 128: solved |
| wilkinson | 12 of 12 | 4e-17 / 4e-16 | 8e+05 | 2 of 12 | 2e-17 / 2e-17 | – | fp32 128: growth → fp64 128: growth → fp64 32: growth → fp64 32 shuffled: solved |
| foster | 12 of 12 | 1e-16 / 6e-16 | 2e+04 | 2 of 12 | 3e-17 / 4e-17 | – | fp32 128: growth → fp64 128: growth → fp64 32: growth → fp64 32 shuffled: solved |
| wright | 12 of 12 | 2e-16 / 7e-16 | 2e+01 | 6 of 12 | 5e-17 / 9e-17 | – | fp32 128: growth → fp64 128: growth → fp64 32: growth → fp64 32 shuffled: solved |
| tournament-trap | 12 of 12 | 6e-17 / 2e-16 | 5e+06 | 12 of 12 | 6e-17 / 1e-16 | 1e+07 | fp32 128: growth → fp64 128: growth → fp64 32: solved |
| hilbert | 2 of 12 | 8e-17 / 1e-16 | – | 2 of 12 | 2e-17 / 4e-17 | – | fp32 128: ill_conditioned → fp64 128: singular |
| parter | 12 of 12 | 2e-16 / 4e-16 | 5e+02 | 12 of 12 | 6e-16 / 1e-15 | 5e+02 | fp32 128: solved |
| lehmer | 12 of 12 | 2e-16 / 5e-16 | 2e+07 | 12 of 12 | 5e-17 / 9e-17 | 2e+07 | fp32 128: ill_conditioned → fp64 128: solved |
| singular-consistent | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: ill_conditioned → fp64 128: singular |
| singular-inconsistent | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: ill_conditioned → fp64 128: singular |
| half-rank-consistent | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: ill_conditioned → fp64 128: singular |
| half-rank-inconsistent | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: ill_conditioned → fp64 128: singular |
| repeated-column | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: ill_conditioned → fp64 128: singular |
| zero-row | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: singular |
| zero-column | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: singular |
| helmholtz | 12 of 12 | 1e-16 / 2e-16 | 9e+01 | 12 of 12 | 5e-16 / 7e-16 | 8e+01 | fp32 128: solved |
| complex-random | 12 of 12 | 2e-16 / 5e-16 | 6e+05 | 12 of 12 | 6e-17 / 1e-16 | 3e+05 | fp32 128: solved |
| fourier | 12 of 12 | 3e-16 / 6e-16 | 8e+03 | 12 of 12 | 6e-17 / 9e-17 | 4e+03 | fp32 128: solved |
| complex-condition-1e6 | 12 of 12 | 2e-16 / 5e-16 | 2e+08 | 12 of 12 | 7e-17 / 1e-16 | 1e+08 | fp32 128: solved |
| complex-condition-1e10 | 12 of 12 | 1e-16 / 2e-16 | 2e+12 | 12 of 12 | 5e-17 / 1e-16 | 9e+11 | fp32 128: ill_conditioned → fp64 128: solved |
| complex-singular | 0 of 12 | – | – | 0 of 12 | – | – | fp32 128: ill_conditioned → fp64 128: singular |

Three later families have weak or very stiff supports. They ran on 8 workers, and none fell short.
LAPACK counts as solving only if its residual is under 10⁻⁴ of b, and ours must be under 1%.

| family | we solve | our errors | our condition | LAPACK solves | its errors | its condition | our attempts |
|---|---|---|---|---|---|---|---|
| springs-1e-10 | 12 of 12 | 2e-16 / 7e-16 | 4e+11 | 12 of 12 | 1e-15 / 3e-15 | 2e+11 | fp32 128: ill_conditioned → fp64 128: solved |
| penalty-supports | 12 of 12 | 2e-16 / 5e-16 | 3e+02 | 12 of 12 | 2e-17 / 3e-15 | 2e+02 | fp32 128: solved |
| complex-springs-1e-10 | 12 of 12 | 2e-16 / 5e-16 | 2e+11 | 12 of 12 | 2e-15 / 6e-15 | 2e+11 | fp32 128: ill_conditioned → fp64 128: solved |

Seven families lie at the edge of [the verdict](../docs/promises.md#the-verdict). They ran with the verdict of data format 3 on 8 workers: 82 jobs, 32 solved, 50 refused, and none fell short.
The tables above count LAPACK's answers whatever its FERR, and the totals at the top are of that earlier run.

| family | we solve | our errors | our condition | LAPACK solves | its errors | its condition | our attempts |
|---|---|---|---|---|---|---|---|
| unsupported-noisy | 2 of 12 | 6e-17 / 6e-17 | – | 0 of 12 | – | – | low-rank 128: ill_conditioned → dense fp64 128: singular |
| springs-1e-14 | 2 of 12 | 4e-17 / 5e-17 | – | 2 of 12 | 4e-17 / 5e-17 | – | low-rank 128: ill_conditioned → dense fp64 128: undetermined |
| condition-1e14 | 6 of 10 | 8e-17 / 2e-16 | – | 2 of 10 | 2e-17 / 4e-17 | – | dense fp32 33: ill_conditioned → dense fp64 33: undetermined |
| twin-rows | 12 of 12 | 2e-16 / 4e-16 | 3e+13 | 10 of 12 | 1e-16 / 2e-16 | – | dense fp32 128: ill_conditioned → dense fp64 128: solved |
| vandermonde | 2 of 12 | 4e-17 / 7e-17 | – | 2 of 12 | 3e-17 / 5e-17 | – | low-rank 128: inaccurate → dense fp32 128: ill_conditioned → dense fp64 128: singular |
| kahan | 6 of 12 | 3e-17 / 1e-16 | – | 6 of 12 | 9e-17 / 3e-16 | – | low-rank 128: inaccurate → dense fp32 128: ill_conditioned → dense fp64 128: singular |
| complex-springs-1e-14 | 2 of 12 | 8e-17 / 8e-17 | – | 2 of 12 | 3e-17 / 5e-17 | – | low-rank 128: ill_conditioned → dense fp64 128: undetermined |
