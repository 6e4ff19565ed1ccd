# A Slurm worker stayed drained

**Found by** an independent check of the operator's tools.

**How it showed.** A worker whose allocation ended during its drain did no work in the next. A preemption drained nothing.

**Cause.** A drain outlasts a restart, and the script never undid one. It had no trap for SIGTERM.

**Fix.** The script undoes the drain before it starts the worker. On SIGTERM, which may have reached the worker too, it starts that again, and retires it.

**Test.** `test_slurm.py`, which plays Slurm's part. No real Slurm was run.

**Cost.** A plain `scancel` now takes until the drain ends, or Slurm kills the job.
