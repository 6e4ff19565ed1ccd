# The sample refuses only what it has evidence against, and the command takes it too

**Problem.** Noisy models, `sparse` and `fourier` passed the sample, and were found out only after three passes over A. And `random`, which the sample does refuse, had by then been
uploaded with its parity put off, which took 14.5 s against 10.4. Refusing a good model would cost 3 to 6 times its solve, so each new rule needs positive evidence.

**Noise.** [0471](0471-ordering-and-the-sample.md) gave up because in scattered rows noise looks like a short wave. Both have full rank, but their singular values differ in shape. The 256 columns at the least
angle to one column lie near it, in any order of the matrix. Of their pivots in the 64 rows, n = 8,192, shuffled:

| | 32nd ÷ 60th | 60th ÷ first | kept by compression |
|---|---|---|---|
| Laplace, mixed conditions, elasticity, 27 bodies | over 1,000 | under 1e-5 | 9 to 34% |
| waves of 10; 4; 3; 2 points to a wavelength | 80; 2.4; 1.8; 1.4, or more | 3e-3 or less; 0.2; 0.3; 0.6 | 27% at 4, 34% at 3 |
| Laplace with relative noise of 1e-4; 1e-3; 1e-2 | 1.2 to 1.4 | 9e-5; 8e-4; 8e-3 | 12; 100; 100% |

So noise is a tenfold fall, then a level stretch above twice the tolerance, in six of eight clusters. The whole sample takes 20 to 160 ms. It refused none of some 30 models and kernels made with numpy,
nor `dam`, `bridge`, `thin-walled`, `penalty-supports`, `conductors`, `helmholtz` or `antennas` at n = 4,000 to 250,000, from consecutive or scattered rows.

**Two more rules.** Rows whose entries are all of one size belong to a transform. Sparse rows of which no two share a quarter of their columns have no neighbours, and fill in.

**The upload.** `solve` and `submit` sample the first rows, and if those fail, the middle ones. If both fail, each part gets its parity as it arrives. `random` at 32,000 now uploads in 10.1 to 10.4 s, as before
the method, and solves 1% slower than then. The C library links no numerics, so it, the Python package and `upload` still put the parity off.

**What it does not see.**
- Noise of uneven size. In `dam` with relative noise of 1e-2, the rows of a cluster differ by orders of magnitude, so nothing is level. That job took 41.0 s, and `dam` takes 27 to 31 by the dense method.
  Stopping at the first dense tiles would save about a second, since every strip is complete only when the gathering ends. We did not build that.
- Waves of 2 points to a wavelength, and noise under a wave whose own rank is over 32.

**Wrong guess.** We took `deficient-slices` for a fault of the sample. It keeps 9% of its entries, and its ranks grow later.
