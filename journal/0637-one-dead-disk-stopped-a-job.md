# One dead disk stopped a job

Found by the review of 0cc5034.

**How it showed.** A job failed again and again on a coordinator whose disk returned EIO, or on a worker that had to page tiles to one. With five such disks of eleven, x could not be stored.

**Cause.** Those workers stayed listed as live, so they kept the role and their tiles, and the store would not take the fatter code that doing without them needs.

**Fix.** They now leave, as if they had crashed ([0602](0602-a-dead-disk-vouched-for-its-pieces.md), which has the cost).

**Tests.** `DeadDisk.CostsTheCoordinatorItsRole`, `DeadDisk.OnAMinorityDoesNotKeepALargeBlockOut`, `test_a_coordinator_whose_disk_dies_gives_way_and_rejoins_when_it_works`,
and `KeepsEveryPromiseWhileDisksReturnErrors`, in which the old code leaves clients waiting for good in 5 of the first 60 seeds.
