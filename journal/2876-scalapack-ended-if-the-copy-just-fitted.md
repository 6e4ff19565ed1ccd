# ScaLAPACK ended the program if the copy just fitted

**Found by** an independent check of [2850](2850-the-real-librarys-x-gets-the-verdict.md), which caused it.

**Cause.** PBLAS takes its buffers after our copy, and aborts without them. And, by reading, each process compared only its own share with the whole host's free memory.

**Fix.** The call fails, and leaves A, unless there is also room for two strips of 256 columns, and for the copies of all processes on the host.

**Test.** By hand, with `RLIMIT_DATA` in steps around the copy's size. The sum over the host was not tried with a full memory.

[3051](3051-the-verdict-could-take-the-memory-of-pblas.md) adds tests, and counts a cgroup that several processes share.
