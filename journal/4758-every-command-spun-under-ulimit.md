# Under `ulimit -v`, every command spun for ever

**Found by** an independent test of a login node's limits.

**How it showed.** With less than about 128 MiB of address space for each core, most starts never reached `main`, whatever `--timeout` said.

**Cause.** OpenBLAS starts a thread for each core as it is loaded, and each tries for ever to map its buffer. We then waited for those threads, to dismiss them.

| option | |
|---|---|
| Set `OPENBLAS_NUM_THREADS`, and start the program again | It costs a second start, and `wait --then` commands and models would inherit the variable |
| Debian's serial OpenBLAS | A user's alternatives choose the build, and the bundle's libraries are the host's |
| **Show one core while the libraries load** | OpenBLAS never starts more threads than it sees cores. Chosen |

Only the last was built. A function in `.preinit_array` narrows the affinity, and the program's first constructor restores it. The libraries leave their host's OpenBLAS as they did.

**Test.** `test_the_program_starts_no_thread_of_openblas_and_keeps_its_cores`.

**Cost.** Three system calls at each start.
