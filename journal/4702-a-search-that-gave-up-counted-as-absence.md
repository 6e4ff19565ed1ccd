# A search that gave up counted as absence

**Found by** an independent test of the LAPACK stand-in.

**How it showed.** A program with 2 GB of other data copied factors of order 400 out of its workspace. After 64 more factorisations they lost their pin, and later their matrix.

**Cause.** The search for a copy of the marks gives up beyond 2²⁰ samples, and "unknown" counted as "absent" after 64 factorisations.

**Fix.** Only "absent" ends a pin. To keep such pins for ever would fill the quota of any loop over small matrices. So every 64th time, and when room is short, all the doubtful ones share one thorough search.
Where samples would lie closer than 1 KiB, it reads every page that has been touched. A search for each matrix by itself would take one system call's vector for every 32 bytes at order 8, and was not built.

**Test.** `test_small_factors_in_a_large_program_are_pinned_just_while_it_has_a_copy`, in which one stays and one goes.

**Cost.** Up to two readings of the process's memory for every 64 factorisations, only in programs whose matrices are tiny beside it. It was not timed. Where the kernel refuses to read the memory, pins last until the program ends.
