# A job that was set aside dropped all its tiles (partly open)

Found by the review of 0cc5034.

**How it showed.** Four coordinators of a harmless job crashed one after another, and it was set aside. At its retry it replayed every tile, which can cost more than `max_lost_work_s`.

**Cause.** Workers released a paused job's tiles, and snapshots are timed for the loss of a minority only.

**Fix.** A job that is set aside for lost coordinators leaves its tiles in the `FactorCache`. They stay while they fit beside the running jobs, and go after all finished factors.

**Tests.** `SetAside` in `paused_jobs_test.cpp`. `AJobThatKillsItsCoordinatorsIsSetAsideAndRetriedEverMoreRarely` demanded that no worker has tiles. It now demands that none is at work on them,
and `SetAside` that they go when another job needs the memory. `jobs_set_aside_drops_all_tiles` holds.

**Cost.** The memory stays taken while nobody needs it. If the job is cancelled meanwhile, the tiles go with its matrix.

**Still open.** Tiles that make way for another job are not saved first: `AJobGivesItsMemoryToOneThatNeedsItAndStillKeepsItsWork` is expected to fail.
Saving them takes disk room for all the tiles, which no job has claimed. Keeping them would let a deadly job block others.

**Attacked** by a tester: x was right after three jobs had run beside the kept tiles.
