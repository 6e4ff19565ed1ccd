# The Fortran module indexes from the lower bound

Found by the review of 0cc5034.

**How it showed.** `farsolve_commit(job, 2*b)` uploaded b shifted by one entry, and returned that system's x with `info = 0`. So did
`dble(a)` and `nodes%load`. As an output, `nodes%u` was written past its end.

**Cause.** gfortran passes these as temporaries that count from 0, and inside `select rank` the bounds stay so. The module took the
address of `a(1)`.

**Fix.** It takes the addresses from `lbound`, and clamps the neighbour's with `ubound`. It costs nothing.

**Test.** `tests/cluster/callers/module.f90`: real and complex, ranks 1 and 2, as A, b and x.

## What an independent attack found

gfortran 12 passes the transpose of a component without a copy, and every callee with an ordinary array argument then reads other numbers. So
`transpose(grid%u)`, `transpose(z%im)`, and `transpose(p)` with `p => grid%u`, gave `info = 0` and another matrix's x. The fault is the compiler's, but it can be seen from our side:

- Through a pointer or an `associate`, the C descriptor has the true distances. The module now takes them from there, and x is right.
- Otherwise the descriptor is that of the whole records, and does not say which component is meant. That is refused, with the advice to assign it to an array. So are distances that are not whole entries.

A `contiguous` argument would be right in every case, but would copy each section of A. Some 75 forms of argument were compared with their values against a stub of the C library, at -O0 and -O2, and none is misread.

**Test.** The last part of `module.f90`. **Cost.** `farsolve_put_cyclic` now takes any rank, like the others, and shares their trouble: gfortran 12 crashes on compiling `z%im` as such an argument. `aimag(z)` works.

A second look tried some 50 further forms (results of intrinsics and functions, allocatable components, remapped pointers). The module misread and refused none.

A third found pointers that it did, and `transpose(p)` [is now refused too](0830-fortran-misread-pointers-to-components.md).
