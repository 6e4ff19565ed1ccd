# Fortran misread pointers to components

**Found by** an independent tester. It shows that [0611](0611-fortran-temporaries.md) was incomplete.

**How it showed.** After `p => nodes%load`, with p a dummy, a module's pointer or a function's result, `farsolve_commit(job, p)` solved for the neighbouring components with `info = 0`,
and `farsolve_result(job, p)` overwrote them.

**Cause.** gfortran 12 passes these without a copy, with the record's size as the descriptor's span, which a callee ignores. For a section it also computes the first address without the span.
`p(2:5)` cannot be told from a whole pointer, so the right numbers cannot be known from the descriptor.

**Fix.** The module reads the span from the compiler's own descriptor, and refuses any array whose span is not the size of an entry. That covers sections of one entry too, whose strides show nothing.

**Tried and dropped.** A `contiguous` argument has the compiler copy pointer variables rightly. But it copies a function's result wrongly, and then nothing shows it.

**Test.** `try_pointers` in `tests/cluster/callers/module.f90`. Some 100 forms were also compared with their values against a stub of the C library, as a block, b and x, at -O0 and -O2.
None is misread, and only pointers to components and transposed components are refused. The tester's case holds.

**Cost.** `transpose(p)`, which 0611 solved, is now refused, since it looks like `transpose(p(2:, :))`, whose address is wrong. The test allows that.
