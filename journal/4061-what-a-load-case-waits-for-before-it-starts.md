# What a load case waits for before it starts

**Problem.** On coded `dam` 250,000, 7 s of a load case's 51 passed before it started. Its 38 round trips in a row are only about 1.1 s in all ([3791](3791-an-epoch-in-haste.md)), so they are not the cause.

**Cause, by reading and one measurement.** The commit takes an inventory of the shared matrix: some 50,000 slabs, with a fragment on each of 256 workers. While workers pause, it adds up the reports again whenever another has come.
The sum went worker by worker through all blocks, so nearly each of its 13 million steps missed the cache.

| made-up reports of that size, with 2% of the fragments missing | CPU-s |
|---|---|
| before | 0.94, 0.99 |
| 64 blocks at a time, and prefix sums of the fingerprints | 0.29, 0.25 |
| floor: the same without any fragments | 0.06 |

Every inventory of a matrix with parity gains this. A commit may still wait 2 s for a pair of which both are paused. At the full size a load case then began after 4.5 s, in one run on other machines, with no cap on the line.

## Messages

A load case sent each worker six hints about retention, two at its commit and four at its end. Those of one turn of the loop are now one message, which makes two.
A new field in the old message would have done too. A message of its own was chosen since earlier releases ignore it, and then find out by themselves.

## Not done: fewer writes to etcd

Joining the upload with the commit, and the epoch with the attempt, would save about five round trips, or 0.15 s of 51. The first write is also what keeps the matrix and the room while b is stored, so joining them needs another guard. **The aim of 20 round trips is still missed.**
