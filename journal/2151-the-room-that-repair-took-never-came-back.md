# The room that repair took never came back

**Found by** an independent check of the store.

**How it showed.** Three workers of eight were down for a minute. Afterwards the pins took twice their room, and a job that had fitted waited for good.

**Cause.** Repair only ever added pieces, and a file's room came back only with its last record.

**Fix.** `Trimmer` erases third copies and fatter codes, ten seconds after the workers last changed. It first completes a lean code if there is none, and reads every piece that stays. A code goes only for a leaner one, so two that trim at once cannot lose a block.
Late writes begin a new file, so repair's pieces mostly go with theirs. Other files are rewritten once an eighth is unused. The figure of how many workers may be lost does not count on a surplus.

With over a third of the workers down, repair now also leaves an eighth of each disk to new jobs ([1745](1745-an-independent-check-of-the-ledger-and-the-promises.md)). A job that needs more still waits: with 9 of 16 live, its parity alone is 3.5 times its size.

**Test.** `Trimming`, and `Repair.LeavesRoomForNewJobsWhileALargeMinorityIsDown`.

**Cost.** After a fault, each repaired block is read once more, in all its pieces. On nearly full disks, repair during the loss of over a third stops that much sooner.
