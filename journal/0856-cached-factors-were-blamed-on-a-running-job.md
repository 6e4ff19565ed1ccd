# Cached factors were blamed on a running job

Found by an independent tester. The fix of [0850](0850-low-rank-factors-exceeded-a-workers-memory.md) caused it.

**How it showed.** On four workers of 600 MiB, a low-rank job was solved. After it and two small ones, a like job failed with `out_of_memory`.

**Cause.** A worker now measures its whole process, with the ended jobs' factors that it had kept because they seemed to fit. Nothing dropped those later. By reading, a running neighbour had the same effect.

**Fix.** A worker that is full drops ended jobs' factors, the oldest first, and measures again. If it is still full beside another running job, the shortage counts as a passing one.
So it does beside the factors of a neighbour that has ended during the epoch, which a second tester saw by reading.

**Tests.** `FullProcess.*`. Each of the three parts of the fix was taken out in turn, and one or two of them failed. The tester's case now holds.

**Cost.** A load case may have to factor its matrix again. On a busy cluster, a job that is too large may be paused before it fails.
