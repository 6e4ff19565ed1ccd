# Sixteen blocked jobs hid the rest of the queue

**Found by** reading the scheduler.

**How it showed.** A small job waited behind sixteen that could not start, though it would have passed fifteen.

**Cause.** The search for a job to start ended there, to bound its work.

**Fix.** It goes through the whole queue. A job without a turn gets no costly offer if it could not pass anyway, or if sixteen of its user's, of its size, have found no room.

**Test.** `Schedule.NoNumberOfBlockedJobsHidesASmallOneBehindThem`.

**Cost.** A few comparisons for each queued job, and an offer for each that has its turn.
