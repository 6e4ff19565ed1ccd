# A crowd on narrow links cost a small cluster its quorum

**Found by** trying [2109](2109-a-crowd-cost-the-quorum.md) on real local clusters. A thousand threads opened one upload at once, and each put a part of 1 to 1.5 MB. One run each, on an overloaded machine:

| workers | Mbit/s | | openings refused | warnings of no quorum | longest queue, s |
|---|---|---|---|---|---|
| 64 | 100 | f2926c4e | 0 | 0 | 0.25, the router's limit |
| 168 | 100 | f2926c4e | 0 | 0 | 0.21 |
| 32 | 6 | f2926c4e, first 55 s | 428 | 28 | 2.1 |
| 32 | 6 | with the fix, first 73 s | 0 | 0 | 1.8 |

The last two give a worker the share of a link that it would have among 512 on 100 Mbit/s.

**Cause.** Calls to the voters are paced only past 160 workers. Below that, a thousand openings raced to write one job.

**Fix.** A worker lets the senders of one job through one by one. Pacing all calls of small clusters would make every request rest on a busy machine.

**Tests.** `AThousandSenders`, and `test_crowds.py` on real workers.

**Cost.** A few round trips to the voters for each sender ahead at the same worker.

**Left.** In the last run the coordinator was replaced once. A thousand *workers* have still not been tried again.
