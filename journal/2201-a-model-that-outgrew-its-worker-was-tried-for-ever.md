# A model that outgrew its worker was tried for ever

**Found by** a test under a real cap on memory, with `model_memory_mb` above it.

**How it showed.** The kernel killed the model's process, and its commit was put off again and again.

**Cause.** Every kill from outside was the machine's fault. Nothing held the limit of a process, or their number, to what the worker has.

**Fix.** The limit is at most what the worker has room for, though never under the default's 256 MiB. A job starts only as many processes as fit.
A process that is killed while it has 32 MiB more than its trial took gets the blame `MEMORY`. The job fails once every worker that tried it says so, or while it runs, two.
The watcher samples the size, since `ru_maxrss` begins with that of the worker, whose memory the child shares until it runs the program.

**Tests.** `test_a_model_that_outgrows_its_workers_fails_by_itself`, `test_so_does_one_that_the_kernel_has_to_kill`, and `Computed.OneWorkerThatLacksMemoryFailsNoJob`.

**Cost.** One read of /proc each tenth of a second for each process.
