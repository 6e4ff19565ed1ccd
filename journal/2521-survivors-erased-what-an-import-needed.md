# Survivors erased what an import needed

**Found by** an independent check of the operator's tools.

**How it showed.** A worker had missed a job's commit. After `recover --force` it erased its parts of that job. With half of the disks lost, the import then brought a pinned matrix that could not be read.

**Cause.** The input of a job that the table lacks was dropped, as that of an expired upload is.

**Fix.** While disks may yet be imported, such input is a cache if its upload began before this worker joined the present generation.

**Test.** `ReturningWorkers.FindThePartsThat*`.

**Cost.** If those disks never return, that input stays until its room is needed. Disks that run short before the import still evict it.
