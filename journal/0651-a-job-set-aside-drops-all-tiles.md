# A job that was set aside dropped all its tiles

Found by the review of 0cc5034.

**How it showed.** Four coordinators of a harmless job crashed one after another, and it was set aside. At its retry it replayed every tile, which can cost more than `max_lost_work_s`.

**Cause.** Workers released a paused job's tiles, and snapshots are timed for the loss of a minority only.

**Fix.** A job that is set aside for lost coordinators leaves its tiles in the `FactorCache`. They stay while they fit beside the running jobs, and go after all finished factors.

Dense tiles that must make way are first saved as snapshots, the dearest first, while the other job waits (`save_and_drop_tiles`). The worker keeps the list of winners, since its tiles may be
ahead of the checkpoint. If the job comes back meanwhile, the saving is called off. Keeping the tiles would let a deadly job block others, and paging them out would take room that cannot give way.
A low-rank job has its checkpoint in the store already.

**Tests.** `SetAside` in `paused_jobs_test.cpp`. `AJobThatKillsItsCoordinatorsIsSetAsideAndRetriedEverMoreRarely` demanded that no worker has tiles. It now demands that none is at work on them,
and `SetAside` that they go when another job needs the memory. A worker that has only the winners left counts as having none. `jobs_set_aside_drops_all_tiles` holds.

**Cost.** The memory stays taken while nobody needs it. If the job is cancelled meanwhile, the tiles go with its matrix.
The job that needs the memory waits for the store, at most half of `stall_timeout_s` (five minutes). At n = 250,000 in FP64, that is by calculation enough for 1.8 of a worker's 1.95 GB.
The snapshots take as much disk as a second input, if there is room beside what jobs need to end, and stay until the job ends or is cancelled. What the store refuses is lost, as with any snapshot
([0803](0803-the-exceptions-to-the-ten-minutes.md)).

**Attacked** by a tester, before tiles were saved: x was right after three jobs had run beside the kept tiles.
A later attack showed that a load case undid the fix: [0804](0804-a-load-case-unprotects-tiles-set-aside.md).
