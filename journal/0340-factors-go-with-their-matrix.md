# Factors go with their matrix

**Problem.** A worker dropped idle factors by a timer alone: `cache_retention_s` and a minute after their last use. That was wrong both ways.

- Deleting a job freed nothing. After the third [working day](../docs/results.md), idle workers held up to 1.9 GB.
- A worker cannot tell a cache from the tiles of a job that waits for a quorum. With `cache_retention_s = 0`, an outage of a few minutes made the workers
  drop a running job's tiles, which is far more than the snapshots are planned for. This was found by reading, and then reproduced in the simulated world. The default of a day hid it.

**Options** (argued, not measured):

| | against it |
|---|---|
| the deleting worker tells all others | the message may be lost, and a job that shares the matrix may be between two epochs, with all its tiles idle |
| each holder asks etcd about its factors | a second set of reads for every job that ends, beside the store's |
| **the store says when it learns that the matrix is to be dropped** | a worker that has no piece of the matrix never hears |

The store's answer is already confirmed by a quorum, already allows for shared matrices, and costs nothing more. An eviction does not count, since the other
workers may still have the matrix. A worker without a piece has joined late or holds very little, and falls back on the timer, which is now never under a day.

The four tests of `tests/unit/node/cached_factors_test.cpp` all failed before the change.
