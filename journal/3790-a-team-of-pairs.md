# A matrix lies on a team of pairs

**Problem.** Every worker stops for 2 s in 30, so 17 of 256 are stopped at any moment. Second copies were spread over all workers, so some part nearly always had both of its holders among those 17.
And a job was on all workers, so it met every pause. At the full size the workers idled for 70% of the solve ([3700](3700-where-the-time-goes-at-the-full-size.md)).

## Who the twin is

| option | why not |
|---|---|
| record the pairs with the upload | The store would need them for every put and repair, and it knows nothing of jobs |
| homes on k workers, and their twins on k others | Half of the team would only wait, and the upload would enter through half as many links |
| fixed pairs for the whole cluster | The loss of two particular workers would strike every matrix, and a slow worker would always hold up the same twin |
| **mutual pairs that follow from the bucket's name and the list of workers** | chosen. A change of that list parts later copies from earlier ones, which only costs time |

**What pairs cost.** With spread copies, many workers share a late one's reading. A twin does it alone, so a pass of T seconds takes 2 T, or T and the rest of the pause.
So pairs pay where a pass is shorter than a pause, or where parts are too few to share, as a worker's three strips are. By calculation, both holders of some strip are stopped at 31% of all moments on 82 pairs, and at 89% with 490 strips' copies spread.

**A wrong guess: that pairs could serve every matrix.** They failed six of our tests. On disks that hold a few parts each they fill unevenly, and a small matrix was suddenly whole on a worker at another site, which then solved it.
So raw rows that get their parity on arrival keep spread copies, and so do raw rows whose twin is down.

## The size

The time is modelled as the slowest home's share of the work, plus 25 ms for each worker. The second term is ten phases, in each of which a pair is stopped with a chance of 1 in 225, for a second, and the messages.
The work is 6 CPU-seconds for a raw GB, and four decodings for a coded one. We guessed 2 GB/s for those, which gave `dam` 164 workers. On 256 machines a pass then took 1.7 s a GB, so the model now has that. The smallest team within a tenth of the best time is taken, since other jobs want the rest.
It has 16 workers at least, which take in 10 Gbit/s. Both copies must fit half of their memory, and an eighth of their free disk.

| matrix, on one-core workers with 3 GiB | team |
|---|---|
| 8,000, raw | 16 |
| 64,000, raw | about 60 |
| 250,000, coded in 490 strips | 246: two strips each |

**These are calculated. Sizes have not been compared on separate machines.** `team_workers` overrides the model for that.
