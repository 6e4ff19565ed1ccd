# An inventory without every fragment's digest

**Problem.** The solver takes an inventory at every restart. At 256 workers and 31,250 blocks there are 7.9
million fragments, and their digests alone would be 254 MB into one node.

**Options.** Counting fragments by index alone is small but wrong, since two clients may race with different
data for one index. Sending the list of blocks out instead moves as much, the other way.

**Chosen.** A worker sends its whole copies in full, and for its fragments only runs of indices and the sum of
their fingerprints. The surveyor fills in the digests from the whole copies and checks the sum. If that fails,
as when both copies of a block are gone, it asks two workers for their digests, checks the rest against those,
and doubles until all are confirmed. Small buckets send digests at once.

Measured with the real surveyor and made-up reports for that size, on a heavily loaded machine:

| | bytes received | rounds | CPU, simulation included |
|---|---|---|---|
| all 256 workers | 3.3 MB | 1 | 0.6 s |
| 127 lost | 3.8 MB | 2 | 0.4 s |

Opening uses an index beside each segment instead of reading the records' headers. `store_bench DIR 5 100000 1`
opened five workers with 100,000 pieces each in 3.3 s, on tmpfs at a load average of over 100.

# How sharp the tests are

Three bugs were planted. Leaving out the fsync, and dropping a bucket on a stale answer, failed tests at once.
Returning from a put one holder short passed the power-loss and site-loss tests, because the slack nearly always
arrives. `Put.OutlivesSevenMoreHoweverManyWorkersMissedIt` was added for it.
