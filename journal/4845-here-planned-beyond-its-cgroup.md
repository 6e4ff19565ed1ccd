# `--here` planned beyond its cgroup

**Found by** a case of the review at 186af844, which shows the program a limit of 400 MiB.

**How it showed.** Beside a Python that held 299 MiB, or on 64 cores with a quota of one, the solve outgrew the limit. The kernel would have killed the group's largest process.

**Cause.** The free memory was the limit less the process's own, and the cores were those of its affinity. Each thread has buffers of its own.

**Fix.** In each group that binds the process, what all its processes hold and the kernel cannot drop is taken from the limit. The cores are at most the tightest quota of CPU time, for uploads too. The first case now ends with exit 2 at 309 MiB, and the second is solved in 165.

**Tests.** `MemoryLimit.LeavesOutWhatTheOtherProcessesOfAGroupHold` and `CpuQuota.IsTheTightestOfEitherVersionInWholeCores`.
