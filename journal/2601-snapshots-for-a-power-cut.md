# A power cut cost more than the budget: the second attempt

**Known** from [2257](2257-a-power-cut-cost-more-than-the-budget.md), whose fix halved the speed of factoring at a budget of 10 s, and was undone.

**Cause of that slowdown,** by reading. A worker saved two tiles at a time, however small, and each save first waits for the checkpoint, which comes every 0.4 s. That is five tiles a second, and those tests' workers have hundreds.

**Fix.**

- The limit on unsaved arithmetic is for all workers together, less one step, and is dealt by their shares of the work.
- Up to 64 tiles, or a million elements, are saved at once. What is on its way counts, so no more are begun than needed.
- Snapshots' files are at most a 1,024th of the disk, and are compacted when room is short. Superseded ones used to stay until a file of 128 MB was empty.
- `lost_work_s` took every tile to have reached the panel's step, and so reported 11 to 14 s for a power cut in mid-factoring. It is now bounded by the arithmetic that had been done.

| simulated, with a budget of 10 s | before, one seed | after, six seeds |
|---|---|---|
| a late power cut | 13.8 s | 5.5 to 6.3 |
| one half-way, after which three of eight stay down | 16.7, by the old count | 3.7 to 6.8 |
| a late one on the smallest disks that take a long job | 16.7 | 13.2 to 18.7 |

**What failed.** On those smallest disks, planning for a power cut filled them with early snapshots, and a minority's crash cost 9.6 to 12.5 s. So disks that cannot store A and one and a half times the tiles are still planned for a minority: 4.8 to 7.0 s.
Refusing such jobs would keep the promise, but they are solved today.

**Tests.** `LostWork.StaysWithinTheBudgetThroughAPowerCut…`, and `RepeatedFaults` on eight seeds, of which three failed before.

**Cost.** The two tests `…restores_lost_tiles_from_a_snapshot` ran beside the old code on one overloaded machine. The real one took 164 and 91 s against 153 and 105, and the complex one 97 and 233 s against 108 and 180.
By [1731](1731-the-ten-minutes-by-calculation.md)'s figures, a worker of the largest FP64 job may have 500 s unsaved where it had 1,020. On links of 1 Gbit/s that job will wait for the store. That was not run.

**Left,** each with an expected failure.

- A power cut on the smallest disks.
- Workers so slow that a job which was judged short is long, with no room for snapshots or too few that round alike. What is neither in memory nor on disk must be computed again, and a replay must agree to the bit. Only a refusal helps, and a measured rate would let a pause fail a job ([1530](1530-keeping-the-ten-minutes-or-refusing.md)).
- A job that turns out to need a dense method that the cluster cannot give it. Only a finished low-rank attempt shows that, so a refusal at the commit would also refuse the jobs that do compress.
