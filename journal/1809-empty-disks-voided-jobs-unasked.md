# Empty disks voided jobs unasked

**Found by** an independent check of the operator's tools.

**How it showed.** The voters' disks were lost, and five workers of eight started before theirs were mounted. The cluster served without the job that only those five had, and their disks' return did not bring it back.

**Cause.** Once every worker had answered, a founding had nobody left to wait for. Its root named the five, so their old disks were let in, with void records.

**Fix.** If the workers with empty disks are enough to have confirmed something, the founding waits for an operator. After `recover --force` the root does not name them, so their old disks stay out until they are imported.

**Left.** The next generation names them again. An old disk that returns after that joins, and cannot be imported.

**Test.** `Histories.DisksThatAreNotMountedAreGivenUpOnlyByAnOperatorAndCanBeImported`.

**Cost.** That case now needs an operator, as the runbook always said.
