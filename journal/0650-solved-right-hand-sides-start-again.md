# Solved right-hand sides started again

Found by the review of 0cc5034.

**How it showed.** The coordinator crashed while a job refined many right-hand sides, and all were solved again, however long that took. One run lost 628 s, and reported 0.6.

**Cause.** The finished batches of x were only with the coordinator, until the last was done. The report counted only the factorisation.

**Fix** (`job/coordinator/epoch/saved_batches.hpp`). After a batch, if a twentieth of `max_lost_work_s` is unsaved, the solved batches go into the store, with parity.
The job's record names them by their digests, so that write is fenced by the epoch, and a new attempt clears it. The next coordinator reads them beside b.

- **No other job's x.** A batch carries a digest of the job's id, its input and its attempt. It also carries what the gate's b and x add to the checksum of their places.
  That is checked against the stored b, so a batch that was damaged before it was saved, or solved for a damaged b, is solved again.
- **Room.** Like snapshots, batches leave the room that jobs need to end, become a cache when the verified x lacks room, and go when the job ends.
  One that cannot be saved or read never holds the job up. On disks without room for them the budget is not kept: [0803](0803-the-exceptions-to-the-ten-minutes.md).
- **The report.** The record says how much refinement is unsaved, up to the latest pass. That, and any batch that cannot be read, is added to `lost_work_s`.
- **One budget.** The same fault may take tiles. So the unsaved refinement is taken off what dense workers may leave unsaved. That covers the batch under way too,
  which took 129 s at n = 250,000. A dense batch is not saved in the middle, so a budget below the time of one cannot be kept.

**Tests.** `RightHandSides.BatchesThatWereSolvedLongAgoStaySolvedWhenTheCoordinatorCrashes`, and `SavedRightHandSides`. `jobs_solved_loads_start_again` holds.

**Cost.** A job that refines for over 30 s stores most of x twice, and waits for that. `Progress` has two new fields, and about 60 bytes for each save.
