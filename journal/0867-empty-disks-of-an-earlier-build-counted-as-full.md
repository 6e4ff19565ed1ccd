# Empty disks of an earlier build counted as full

**Found by** an independent tester.

**How it showed.** During a rolling upgrade, the deletion of a cancelled upload was refused for full disks.

**Cause.** Earlier workers do not report their free pages, which was read as none.

**Fix.** Their free bytes count too.

**Test.** `AWorkerThatCountsNoPagesHasThoseOfItsFreeBytes`.

**Cost.** None.
