# A budget for lost work that the store cannot meet

**The problem.** A worker may hold unsaved work worth the budget *at the job's measured rate*, and waits for its
snapshots beyond that. Waiting lowers the measured rate, which lowers the limit. If one round of snapshots takes
longer than the budget, no rate satisfies both, and the job ends up saving every tile at every step. With a
budget of 0.5 s, the simulation's seed 206 took 354 virtual seconds and 24,923 snapshots for 139 steps, and
seed 12095 had not finished after 600 s.

**Options.** Leaving the waits out of the rate would report less lost work than a user sees on the clock. A floor
under the limit, as a part of its first value, would not have helped these seeds, whose first limit was a few
steps already. Neither was built.

**Chosen.** Tiles can be recomputed, so the budget gives way: a worker waits for at most one budget plus three
quarters of the epoch. Seed 206 then ends within 60 s of its last fault, and seed 12095 within 240 s (that one also
gained from a muster that asks again after a reset connection: it had been left with one worker of four). The probe
`solve.snapshots_fell_behind` counts the times, and `lost_work_s` still reports what a fault cost.
