# Bug 56: mpiexec crashed when many clusters were up

Found by the review of 0cc5034.

**How it showed.** Four tests of `test_libraries.py` failed now and then with a segmentation fault of `mpiexec.mpich`.

**Cause.** Debian's launcher crashes once the machine has between 100 and 120 addresses, and each local cluster adds eight. None of `-hosts`, `-iface`, `-localhost` and `-launcher fork` avoids it. The service is not at fault.

**Fix.** The tests start the launcher with `tests/preload/few_addresses.cpp`, which shows it the first 16 addresses. A network namespace would have hidden the cluster too, and needs root. The programs and their checks are unchanged.

**Test.** `test_mpi_programs_start_on_a_machine_with_many_addresses` starts it beside 249 addresses.

**Cost.** None.
