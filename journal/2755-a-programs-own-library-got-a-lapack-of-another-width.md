# A program's own library got a LAPACK of another width

Found by an independent check of the clients.

**How it showed.** A 64-bit program named OpenBLAS, and called `dgetrf` from a shared library of its own. It got 32-bit pivots, under all four linkers.

**Cause.** [2650](2650-openblas-passed-for-a-dropped-lapack.md) examined only the caller. But the order of the search is the work of whoever was linked with the stand-in. And GNU ld drops a LAPACK after all, if another library brings it.

**Fix.** Every loaded object that was linked with the stand-in and names no LAPACK raises the doubt. A caller that names a LAPACK is served if that has the width of the one that was found. Any other is served as the program itself would be, and not if LAPACKs of two widths are loaded.

**Test.** `test_a_library_of_the_programs_own_gets_no_lapack_of_another_width`, seen to fail. It also runs the 32-bit program.

**Cost.** A library that names no LAPACK can now be ended where its program would be. `FARSOLVE_LAPACK` or pkg-config's flags serve both.

**A second check** found two gaps in the first fix, both mended. A library that was itself linked with the stand-in was still served 32-bit pivots, since the search for its own routine found ours. And a 32-bit library that names OpenBLAS was ended, though no linker can have dropped a LAPACK for it.
