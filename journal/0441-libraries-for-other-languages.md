# The C library is the client's own code, and pdgesv talks through the BLACS

**Problem.** BEM codes are written in Fortran, C++ and MATLAB, and already have a BLAS, an MPI and their own idea of threads.

**The C library** compiles twenty of the client's source files a second time, position-independent and hidden. Linking the layers instead would have
brought OpenBLAS, protobuf and the examples into the caller's process, beside its own BLAS. The price is a list in `cmake/client_libraries.cmake`; the linker
refuses a library that lacks a file.

- Handles are numbers in a table, and not pointers, so a closed or made-up one is an error and no crash.
- An array is described by two strides. Both orders, leading dimensions and Fortran's sections are then one case, and nothing is copied twice.
- A callback runs only in the caller's thread. Running it in our sending threads would be faster for some, but old Fortran is rarely reentrant. Its block starts as NaNs,
  so an entry that it forgets is refused.
- A send that fails keeps its bytes, which may be the only copy. The next call reports the failure, and the one after tries again.
- A program that runs again after its commit is compared by digests if it holds all rows, and is refused otherwise. Comparing b alone would return the old x for a new A.

**The stand-in** needs a maximum, a sum and a broadcast. Calling MPI for them would tie the library to MPICH's or Open MPI's binary interface, and `scripts/build` to one of them.
The BLACS have all three, and the program has them linked already. It leaves A and IPIV alone. Returning the factors would move 250 GB back, and they are of a scaled matrix,
often in FP32.

**MATLAB.** `loadlibrary` does not exist in Octave, nor `popen` in MATLAB, and a temporary file is what we set out to avoid. So there is a MEX file, as thin as can be: loops stay in the
.m file, where Ctrl-C works, and complex entries cross as pairs of rows, since the two programs store them in two ways.

**What failed.** With gfortran 12, C functions declared as `procedure(interface), bind(c)` did not get their `value` arguments right, and a good handle was refused.
They have interface blocks of their own now.
