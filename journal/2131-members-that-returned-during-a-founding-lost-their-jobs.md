# Members that returned during a founding lost their jobs

**Found by** reading ([2102](2102-old-disks-joined-with-void-records.md)), and then shown in the simulation.

**How it showed.** Removed workers had founded a generation without the members, and the voters were lost again. The members returned in time for that founding and took part. Their acknowledged job was unknown, and `--import` did nothing.

**Cause.** Only a disk's roster shows that the founders had been removed. A worker that joins reads its own, but a founder's survey gets the standings without rosters.

**Fix.** The founder fetches the roster of each worker that has missed a founding. The same rule then keeps the members out, for an import.

**Test.** `AfterOutages.MembersKeepTheirJobs*`.

**Cost.** One more call to each such worker in a survey. Other foundings make none.
