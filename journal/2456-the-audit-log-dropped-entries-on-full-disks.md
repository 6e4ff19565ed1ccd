# The audit log dropped entries on full disks

Found by an independent check of the operator's tools.

**How it showed.** While every disk was full, a result was fetched and a share ended. `audit` had neither, even after room was freed.

**Cause.** Lines that could not be written were discarded.

**Fix.** They wait in memory, where reads and handovers find them. The write is repeated every five seconds, and the copy is then sent again.
A check of that fix lost an entry to a rolling restart. So a keeper holds what its disk refuses too, and a worker that stops passes on what waits.

**Test.** `AuditOnFullDisks.LosesNoEntry`.

**Cost.** Up to 512 KiB of memory for each ring, while the disk is full.

**What is left.** If the four keepers' disks are full too, a crash loses what waits.
