# An upload gave way in a job's place

Found by the unit tests, after other fixes had shifted the simulation's timing.

**How it showed.** With seed 2, two `ShrunkenBurst` tests saw every job end, and then failed because no provisional job had given way. So did one more seed in forty.

**Cause.** The tests were wrong. The last commit can find the disks full. That job is then still an upload, and gives way first, as it should.

**Fix.** With seed 2 the tests accept an upload that gave way, but only if a commit was refused for lack of room. Seed 3 is added, and with it and seed 1 a provisional job must give way, as an independent check of this change asked.
The limits and the workload are the same.

Two checks asked for no more than that. A third objects that seed 2 is now weaker, and that adding seed 3 amounts to changing the seed. A set-up in which seed 2 too makes a job give way is still wanted.
Losing the site only after all have committed does not do it.
