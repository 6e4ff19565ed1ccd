# One stale voter vouched for removed workers

**Found by** an independent check of [3200](3200-a-majority-proves-nothing-without-the-voters.md).

**How it showed.** One voter died with five workers, which were then removed. The other seven voters lost their disks, and the dead machines started first. An id gave a second result, and a removed admin's token worked.

**Cause.** Any database of the cluster counted as the voters' word. But only half of the voters are sure to include one that has every commit.

**Fix.** The charter says whether under half of the voters had a database. The voters enter that into etcd, where it stays through further power cuts until a generation is founded. Such keys vouch for nobody, and nor do those of a cluster whose voters have yet to speak.
Starting empty instead would have been one line. But after a power cut with three disks lost, two voters that are slow to boot would then cost every job its checkpoint.

**Left.** A second power cut in the moment before the voters have entered it, until [3210](3210-voters-vouch-by-their-forebears.md).

**Test.** `test_one_voters_old_disk_does_not_vouch_for_a_majority_of_the_workers`.

**Cost.** If three voters' disks are lost and two more voters start over 20 s late, it takes every worker or an operator. Five of eight are then down or damaged at once, as in [2953](2953-a-checkpoint-on-late-voters.md).
