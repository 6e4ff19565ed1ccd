# The scales are found as parts arrive, and the neighbours are not

**Problem.** Ordering began with two passes over A: one for the two equilibrations, and one for each row's largest entries. Together they cost 1.1 CPU-seconds a GB, and each waits for the slowest worker.

**Scales.** A row's scale needs only that row, and a column's is a maximum over scaled rows. So a part's home adds it to both equilibrations in one sweep, 1,024 columns at a time, and keeps 32 bytes a column in memory.
At n = 250,000 on 256 machines, the median worker of those in the timeline then gave its share in 0.04 s. The sweep took about 12 ms of each second of the upload there, which is 0.1 s a GB.

The difficulty is that a worker need not be asked for just the parts that it has seen. Its reader may be another, or a rival's version of a part may have come first.

| option | why not |
|---|---|
| accept any superset | a part would count twice in ‖S‖₁, and so in the condition that decides the verdict |
| read everything unless the sets are equal | one part that was sent twice would make the whole pass wait for that worker's disk |
| a survey for every few parts | 8 MB each |
| **read the difference, and subtract** | |

Sums can be subtracted and maxima cannot, but a maximum stays true if its row is in the matrix. So the request carries eight bytes of each part's digest, and a survey that has seen any other version is dropped.

**Neighbours stay a pass.** We worked through three ways to choose them before the columns' scales are known, and built none.

- Weights from each column's typical entry amplify a displacement's column about 10⁵ times and a traction's 300 times, so a supported row would lose its own diagonal.
- Weights from a part's own rows cancel the nearness that we look for, since its eight rows are neighbours.
- Each column's sixteen largest rows need only the rows' scales, and a network of minima and maxima would find them at memory speed. That should work, but the order would depend on where parts lie, and ties need signed values.

A worker's own search took 1.4 s of the 9 s of ordering on those machines, so the waits around it matter more.

**Workers beside voters.** In the first run on 256 machines the median worker had its rows after 30 s, and the last after 87: etcd and its tunnel filled two of the voters' machines, whose workers got the rest of the core.
An idle cluster already sends each voter about 110 requests a second. With those eight workers drained, the job was queued after 39 s for 94, though that run also had warm memory and a newer build.
So a worker that shares its only core with a voter now gets no home copies and no arithmetic, if such workers are at most one in sixteen.
