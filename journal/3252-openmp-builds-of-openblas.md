# With an OpenMP build of OpenBLAS, a worker of one thread used every core

**Cause.** `openblas_set_num_threads(1)` ran once, in the main thread. That build goes by the calling thread's own OpenMP limit, and ignores `OPENBLAS_NUM_THREADS`.

**Fix.** Each product and triangular solve first calls `omp_set_num_threads(1)`, if any loaded library has it.

**Not chosen.** `OMP_NUM_THREADS` in the unit, which leaves out `local up` and every other way to start a worker. Calling `openblas_set_num_threads` in each thread, which also changes state that all threads share.

**Tests.** `test_blas_threads.py` imitates that build, since installing it can change the machine's BLAS. Debian's 0.3.21 was checked by hand, with `OMP_DISPLAY_AFFINITY`.
