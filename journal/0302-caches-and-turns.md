# A matrix that was not evicted, and turns for disk space

**"Evicted" seconds after its job ended** (0212). A finished job's matrix is a cache, and on a disk that is half full a cache keeps only its home copies.
Every worker that is down then takes some parts along. The store calls a block gone once all *live* workers have denied it, and the commit passed that on.
A simulated cluster repeats it with one crash. Now the load case is refused as unavailable, with a worker's name, and clients retry for 45 s; meanwhile its upload
keeps the rest from being evicted. Only if no worker is down, or nothing of the matrix is left, is it called evicted. We did not keep the spares for longer: that
would only make it rarer, with the room that snapshots and spills count on.

**Turns for disk space.** Claims went in order of arrival, so a light user waited for all that a busy one had begun. My first order, by how many unfinished jobs the user
has ahead, failed its test: where the disks hold one job at a time, the busy user has none unfinished whenever a grant is due, and the light user's job came fifth of five. Ties now go to the
user who was served longest ago, as in the queue. The price is that two grants may miss each other when a newcomer passes, which the existing way out of full disks covers.

**A share that failed was sent whole**, because asking what is stored calls every worker, and 256 clients would each do it. But nearly every worker has a fragment of every part. So a small share
asks one worker whether it has seen the share's first part, and only then for the list.

**The larger day that was cut off** left no logs. Reading the claims found no wait in a circle. What looks like a hang is a granted upload whose client has given up: it holds the line for
two minutes before it lapses, and the day's machines do not try again. We do not know that this happened.
After these changes one day of 30 jobs up to n = 6,000, on 8 workers with 700 MB of disk each and 21 crashes, verified all 30. Its slowest job took 65 s, and a light user waited behind at most two.
