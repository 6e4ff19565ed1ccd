# Another library's LAPACK passed for the program's

**Found by** an independent check of 2007. Under gold, lld and mold, a 64-bit program that also used the system's BLAS got 32-bit pivots.

**Cause.** Only GNU's own linker keeps a LAPACK for the stand-in's sake. The one inside OpenBLAS was then taken for the program's.

**Fix.** If the caller is linked with the stand-in, and names neither a LAPACK nor the library that has the routine, that library is a guess. The program then ends, unless its arguments show 32 bits.

**Left.** Nothing at run time shows what the linker has dropped. So a sound 32-bit program can be ended too, and the message names `--no-as-needed`, which pkg-config and CMake pass.
A program that names OpenBLAS itself beside a dropped 64-bit LAPACK is the same file as a sound 32-bit one, as far as the loader shows.

**Test.** `test_the_lapack_that_comes_with_a_blas_does_not_pass_for_one_that_the_linker_has_dropped`.
