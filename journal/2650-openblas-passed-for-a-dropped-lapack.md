# OpenBLAS passed for a LAPACK that the linker had dropped

**Left open** in [2312](2312-another-librarys-lapack.md). A 64-bit program that also named OpenBLAS got 32-bit pivots.

**Cause.** A library that the program names was taken for its LAPACK, though it may be there for its BLAS alone. The callee's width was never in doubt, since ILAVER shows it.

**Fix.** The library shows the caller's width only if no LAPACK can have been dropped: the program is not linked with us, or names a LAPACK, or GNU ld has linked it, which keeps one for our sake.
The order of the dynamic section tells that linker, and survives `strip`. Otherwise the arguments must show 32 bits, or the program ends. The addresses of IPIV and INFO now count too, so fewer sound programs are in doubt.
A `FARSOLVE_LAPACK` of another width than a LAPACK that is loaded ends it too, since its inner calls would go there.

**No rule serves the rest.** `either_width.c` with `int` and the 32-bit LAPACK, and with `long` and the 64-bit one, are the same file under gold. They need different bytes in IPIV. So both are ended.

**Not chosen.** A linker script in place of the library would keep LAPACK, but the same name is preloaded. A second library as a witness of `--no-as-needed` proves nothing if a later flag undoes that.

**Tests.** `test_openblas_does_not_pass_for_a_lapack_that_the_linker_has_dropped`, `test_sound_programs_of_either_width_can_be_the_same_file`, and `test_a_narrow_program_whose_lapack_was_dropped_is_served`, half of which is expected to fail.

**Cost.** A sound program with OpenBLAS and one of the other linkers needs `FARSOLVE_LAPACK` if all its integers could be wide ones.
