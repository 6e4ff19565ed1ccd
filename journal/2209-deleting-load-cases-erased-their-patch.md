# Deleting load cases erased their patch

**Found by** an independent check of the core, with no fault.

**How it showed.** A patch had 70 load cases, which were deleted two minutes later. The next load case on it was exit 5, on empty disks, while `status` called it stored.

**Cause.** Only the latest 64 uses of a cache were kept, since they outlast the others. But their jobs can be deleted, and nothing brought the others back.

**Fix.** The earlier uses are folded into one that belongs to no job, and lasts as long as the latest of them. Once no job's use outlasts it, the coordinator replaces it by the uses of the jobs that are left: [`outlasted_uses.hpp`](../src/control/jobs/outlasted_uses.hpp).
Sparing the patch's own use would have left the same loss to an early load case whose base was deleted.

**Test.** `Matrices.APatchOutlivesTheDeletionOfItsManyLoadCasesAndGoesWithItsOwn`.

**Cost.** If over 64 jobs of one matrix are all deleted, it stays as a cache for up to two more minutes, and the coordinator reads the table of jobs once.
