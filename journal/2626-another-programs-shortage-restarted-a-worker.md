# Another program's lack of memory restarted a worker

**Found by** an independent check of [2600](2600-a-job-that-crashed-its-workers-never-failed.md). A worker held 460 of its 800 MB on a host of 1,800. Another program asked for 2,000, and the worker started again.

**Cause.** The decoy is the first victim of any shortage, and half of `memory_mb` counted as the worker's guilt.

**Fix.** It takes half of the host's memory, or of the cgroup's. A worker that has so much is the kernel's next victim, whoever caused the shortage.

**Test.** `test_a_worker_with_little_of_its_hosts_memory_outlives_its_decoy`.

**Cost.** A worker that has less, and is still the largest of many processes, is killed without a restart.

**Left.** The same check lost 2600's race with the kernel's next kill in two runs of four.
