# The Fortran module indexes from the lower bound

**How it showed.** `farsolve_commit(job, 2*b)` uploaded b shifted by one entry, and returned that system's x with `info = 0`. So did
`dble(a)` and `nodes%load`. As an output, `nodes%u` was written past its end.

**Cause.** gfortran passes these as temporaries that count from 0, and inside `select rank` the bounds stay so. The module took the
address of `a(1)`.

**Fix.** It takes the addresses from `lbound`, and clamps the neighbour's with `ubound`. It costs nothing.

**Test.** `tests/cluster/callers/module.f90`: real and complex, ranks 1 and 2, as A, b and x.

About a hundred other forms of argument were tried once against a stub of the C library. One is wrong, and before it reaches us: gfortran 12
miscompiles `transpose(p)` as an argument of any module's procedure, if `p` points at a component, as in `p => grid%load`.
