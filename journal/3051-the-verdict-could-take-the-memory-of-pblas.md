# The verdict could take the memory of PBLAS, and a shared cgroup was not counted

**Found by** an independent check of [2850](2850-the-real-librarys-x-gets-the-verdict.md), and by reading its first repair, [2876](2876-scalapack-ended-if-the-copy-just-fitted.md).

**Cause.** The room for PBLAS was only tried, before the verdict took its own buffers. And the processes in one cgroup, as under Slurm, each compared their own copy with its whole limit.

**Fix.** That room is held, and released only during calls of ScaLAPACK. The copies, the verdict's buffers and what the processes already have are added up over the host, and over the cgroup that has the tightest limit.

**Tests.** `test_no_room_costs.py`, with `RLIMIT_DATA` in steps around the copy's size, and with stand-ins for the files of `/proc` and `/sys`. They fail with 2850 alone. No real memory was filled.

**Cost.** A call fails, and leaves A, unless 4 kB of addresses for each row of a real A are free beside the copy. Other programs in the same cgroup are not counted.
