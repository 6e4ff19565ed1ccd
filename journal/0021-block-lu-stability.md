# The block form M = A21·A11⁻¹ is stable enough, and when to give up

**Problem.** Forming M once a panel lets the winners' rows be used as they arrive. But block LU is only
conditionally stable: its error grows with |M|·|A12|, and partial pivoting bounds L, not M = L21·L11⁻¹.

**Measured** with `numeric_bench growth` on the reference LU: equilibrated matrices, 16 row groups in four sites,
one seed. Growth is the largest entry of any A11, A12 or U of A11, over max|S|. The error is that of an
unrefined solve, ‖b − Sx‖∞ / (max|S|·‖x‖₁), in units of the precision's ε.

![Growth against n and d](0021-growth.png)

The points are in [0021-growth.csv](0021-growth.csv); `bench/plot_growth.py` draws them. The points above
n = 8,000 come from a cluster of 16 workers. The service reports max|U| of S without dividing by
max|S|, so its figures are halved here, taking max|S| as 2, its upper bound.

| n = 8,000 | | partial pivoting | d = 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|---|
| random, FP64 | growth | 147 | 179 | 170 | 176 | 169 |
| | max\|M\| | | 3.4 | 3.7 | 3.3 | 2.6 |
| | error | 26 | 36 | 32 | 32 | 47 |
| random, FP32 | growth | 161 | 242 | 156 | 135 | 156 |
| | error | 19 | 26 | 23 | 25 | 47 |
| dam, FP64 | growth | 3.1 | 4.7 | 5.9 | 3.0 | 3.1 |
| | max\|M\| | | 2.4 | 2.5 | 3.0 | 2.0 |
| | error | 0.11 | 0.05 | 0.07 | 0.05 | 0.11 |

From n = 500 to 8,000, growth is at most 2.2 times partial pivoting's. The error is at most 2.2 times its error
for d ≤ 256, and 3.7 times at d = 1,024. I had expected M to grow with d; it does not.

**Sick matrices**, n = 1,000, FP64. In FP32 the growth of all three overflows.

| | d | max\|M\| | max\|A11, A12\| | max\|U of A11\| |
|---|---|---|---|---|
| Wilkinson | 16 | 3e4 | 2e296 | 3e298 |
| | 256 | 2e76 | 2e229 | 3e298 |
| Foster | 16 | 1e4 | 2e276 | 2e278 |
| | 256 | 2e71 | 6e213 | 2e278 |
| Wright | 16 | 3.0 | 8e47 | 1e48 |
| | 256 | 1e12 | 1e37 | 1e48 |

No one of the three numbers is enough: Wright's M looks healthy at d = 16, and growth inside the last panel shows
only in U. Over the other families at n = 1,000, max|M| was at most 4.1 where the precision could resolve the
matrix, and 192 where it could not (Hilbert). A zero pivot makes M infinite, so test for that first.

**Choice.** Abandon an attempt when growth or max|M| passes 1e5 in FP32 or 1e10 in FP64. Healthy growth, extrapolated,
is about 2,000 at n = 250,000. On small Wilkinson and Foster matrices refinement still succeeded at 1e10 in FP32
and 3e20 in FP64, but the condition estimate was then too large by a factor of hundreds or more. The last rung
need only stop at an infinity, since the gate has the last word.

**Careless merges.** Each was put into `tournament.cpp` for one run. Growth at n = 2,000 and d = 64:

| merge | random | dam | tests that failed |
|---|---|---|---|
| as it is | 78 | 2.4 | none |
| of eliminated rows | 2,400 | 3e6 | 7, with the growth tests on random, dam and bridge |
| one node's whole set | 840 | 3e10 | 4, with the growth tests on dam and bridge |
| a tenth of the proposals left out | 59 | 6e6 | 3, with the growth tests on dam and bridge |
| the right set in the wrong order | 78 | 2.4 | 2, both on the order itself |

The wrong order is harmless in this form: A11 is factored again with pivoting, and M·A12 does not depend on the
order of the winners.

**A surprise.** The first Wilkinson example did not grow at all. Its corner was under 1, so equilibration doubled
the last row, which then won the first pivot and broke the pattern.
