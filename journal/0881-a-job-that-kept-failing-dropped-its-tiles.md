# A job that was paused for repeated failure dropped its tiles

Found by an independent tester, as the rest of X23 ([0803](0803-the-exceptions-to-the-ten-minutes.md)).

**How it showed.** A job stalled three times and was paused. At its retry it replayed all 96 tiles, though no worker had been lost. At n = 250,000 in FP64 that is up to 1,020 s, by calculation.

**Cause.** [0651](0651-a-job-set-aside-drops-all-tiles.md) kept the tiles only after lost coordinators.

**Fix.** A dense attempt keeps them after repeated failure too, and they are saved if another job needs their memory. A low-rank attempt still frees its memory, for lack of which it may be paused: its checkpoint is in the store.

Kept tiles are now more common, and by reading they could fail a low-rank job that outgrew the memory beside them. They now count as a neighbour
([0856](0856-cached-factors-were-blamed-on-a-running-job.md)), so that job waits.

**Tests.** `Stall.AJobThatIsPausedForRepeatedFailureKeepsItsWork` has lost its mark. `Stall.…GivesItsMemoryToAnotherAndKeepsItsWork` and `FullProcess.DoesNotBlameAJobForTheTilesOfOneThatIsSetAside` are new.

**Cost.** As in 0651. Tiles that were paged out keep their room on disk during the pause, until another job needs their memory. If the disks are full then, they are lost unsaved (X27).
A job that can be solved only in low rank, and does not fit beside kept tiles, waits until their job ends or they expire, after a day or more.
