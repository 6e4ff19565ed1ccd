# The all-clear left out caches

**Found by** an independent check of the store ([2576](2576-the-all-clear-leaves-out-caches.md)).

**How it showed.** Three disks of eight were wiped. `cluster` soon said "any 4", and three more lost a cached matrix.

**Cause.** The figures counted only what must be kept, and repair does caches last.

**Fix.** The job table also names the caches, and the scanners count what is left of each. A weak one is left out only if the disks lack room for its parity, by repair's own rule. Otherwise the question also prompts its repair.
While workers are down, repair leaves a cache alone that outlives a minority with them. It then lowers the tolerance, but is not "in repair".
The design of 2576 was rejected: a scanner's own list is seconds old, and knows nothing of the roll call. `may-stop`, `remove` and newcomers go by the old figures, since the first two look for last copies themselves.

**Tests.** `Matrices.TheAllClearWaitsFor*`, `Matrices.WhileWorkersAreDown*`, and `ACacheThatIsEvictedOrExpired*` for the other side.

**Cost.** The all-clear comes later by the repair of the caches. After a change to the workers, a reading takes two more inventories for each cache, and a question about room while one is weak. Not timed.

**Left.** A cache that repair does not mend is not counted: on short disks, and while an unacknowledged load case whose sender stays holds it to two copies.
