# A dead decoy was not replaced

**Found by** an independent reading of [2600](2600-a-job-that-crashed-its-workers-never-failed.md). If the kernel took the decoy while its worker was idle or small, or for a model's sake, the worker had no warning from then on.

**Cause.** Only a start made a decoy, since a later copy of the worker would keep all its pages.

**Fix.** A copy that is made at the start stays, and makes a new decoy five seconds after each death.

**What failed.** At first that copy outlived its worker, as `test_lab_nodes.py` showed: a socket that closes sends no signal while somebody is reading it.

**Test.** The decoy's test in `test_deadly_jobs.py` first kills the decoys of idle workers.

**Cost.** One more small process for each worker.
