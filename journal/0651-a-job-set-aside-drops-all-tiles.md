# A job that is set aside drops all its tiles (open)

**How it shows.** Four coordinators of a harmless job crash one after another, and it is set aside. At its retry it replays every tile, which can cost more than `max_lost_work_s`.

**Cause.** Workers release a paused job's tiles, and snapshots are timed for the loss of a minority only.

**Test.** `Life.AJobThatIsSetAsideLosesOnlyTheWorkOfTheWorkersThatCrashed` is expected to fail: four of sixteen workers crash, and all 96 tiles are replayed from the start.
`AJobThatKillsItsCoordinatorsIsSetAsideAndRetriedEverMoreRarely` demands that the memory is freed, so a fix must save the tiles first.
