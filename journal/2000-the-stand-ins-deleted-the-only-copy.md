# The stand-ins deleted the only copy of a matrix

**Found by** an independent check of the stand-ins. A later `?getrs` failed for good if the "factors" were interleaved with others, were in a forked child, or were in a file.

**Cause.** A factorisation deleted every matrix whose marks a search of its own memory did not find, and so did the program's exit. The search sampled at a fixed stride, and cannot see files or other processes at all.

**Fix.** Nothing is deleted. The search and the exit only end the pin, and the job is `held`: its matrix is then a cache without an end. So the store alone decides, and evicts only when it needs the room.
The job's id is made of the marks' key, so any process finds it, in a later run too, and pins it again. Each sample lies at a random place in its stride.
A pin stays while any child lives that was forked since the factorisation; a segment of System V memory, which the kernel removes with its last user, shows that. Only numpy's matrices are still deleted, since numpy keeps A and drops the factors.

**Not chosen.** Keeping every pin until the program meets a full disk: one loop would take the whole cluster from the other users. Keeping every pin after any fork: a loop that forks for each matrix would stop on short disks.

**Tests.** `test_only_copy.py`: interleaved factors and a file, a forked child, and a loop over more matrices than disks and quota hold. `test_lapack.py` solves in a later run.

**Cost.** Each factorisation leaves a job in `list`, and its x of 8n bytes counts against the quota until it is deleted. Factors that are only in a file can still be evicted when the disks are short.

**An independent check of this fix** found that the first of two processes took the pin along when it ended. Each holder now looks every 10 s, and takes over a pin that has gone.
