# A second upgrade went by a disk of the first

**Found by** an independent check of upgrades.

**How it showed.** A cluster was upgraded, got a ninth worker, and went back to its copies. At the second upgrade every job since was unknown, and its id solved another system.

**Cause.** A disk of data format 2 has joined no generation, so it counted as a follower of every line of them. The ninth worker's root thus had nine votes, and voided all records that it did not list.
Between two lines of generations the workers' count alone decided, even against the voters.

**Fix,** all in `founding_plan.cpp`.
- A disk of an earlier format belongs to a line only by its own promise, or if the voters have that line. Otherwise it neither votes for that line nor counts towards its majority.
- The history that the voters have wins, if workers who worked in it answer. For an earlier format they must be a majority of their own roster, so old voters and a few old disks turn nothing back.
- If the voters have another history than the one that wins, the founding waits for every worker.

The losing side is given up with its data, and can be imported.

Reading showed the mirror image. After a return to copies of the same format, one later disk's root rightly wins, but lists records that the copies never had. Their earlier records of those jobs were then void.
Now they count if nothing later can be read. For that a root also lists each solved job's acknowledgement, in eight bytes.

**Not built.** A root could say from which bookmark it was founded. But roots that 6eb1987f wrote do not, so the rule was needed anyway.

**Left.** If the voters' disks are lost too, and more workers were added during the first upgrade than the cluster had, those still win. The disks are then the same as after a rollback of a minority.

**Tests.** `Founding.OfASecondUpgrade*`, `Histories.*`, and `test_histories.py` on the real disks of 35cd599.

**Cost.** If the voters are lost before a worker has first run the new release, that worker does not count towards the majority.
