# Replacing two disks at once could lose a cached matrix

Found by an independent tester.

**How it showed.** `may-stop A B` said yes, and both disks were replaced. `--matrix-of` then exited 5 for jobs that had ended, and A had to be sent again. No job or result was lost.
But A is promised to stay for a day if there is room, and `may-stop` takes any number of names.

**Cause.** The matrix of a job that ended before it got parity has two copies. `may-stop` asked whether caches can spare one worker, however many were named.
A cache with parity came to the same after a few rounds, since repair gives it no fragments back.

**Fix.** `may-stop` cannot tell a restart from a new disk, and only to object would keep almost any two workers from restarting together for a day.
So, when it names several workers, it finds the cached blocks that the others could not read, and has one of the others fetch and keep a copy of each.
- It begins copies for 5 s, and objects if some are left. The next request goes on from there.
- The copy is a spare, and goes only to a worker that would not evict it. If nobody has room, or all others run an earlier release, that forbids no restart.
- A matrix that an open load case keeps from eviction is treated alike.
- One site never has both copies, so naming a whole site copies nothing as a rule.
- Of three copies, the two that are left may be at one site. Repair now gives such a block its second site back.

The messages have only new fields.

**Tests.** `ACacheOfTwoCopies.OutlivesDisksThatAreReplacedInPairsAsSoonAsThatIsAllowed`, which was expected to fail, the five after it, `ACachedMatrix.OutlivesDisksThatAreReplacedThreeAtATime`,
and `test_a_cache_outlives_both_of_its_disks_if_may_stop_was_asked`.

**Cost.** `may-stop` for several workers waits until the blocks that only they hold are copied: for k of w workers, about (k/w)² of each matrix without parity. Those copies stay until the cache goes or room is short.

**Still so.** As for one worker, a cache gets no copy where every other disk is short of room: under half free, and under 16 GiB.

An independent tester could not break it, and left two leads by reading: `may-stop` makes no copy if the named workers fall silent between its count and its listing, or if the look at one job's record fails just then. [Both are closed](0997-may-stop-took-a-failed-look-for-a-yes.md).

Its cluster test at first failed on a machine with 13 GB free, where no spare copies are kept. The workers now have `disk_mb`, so the test does not depend on the machine's disk.
On a file system that is over half full, the old test fails and the new one passes.
