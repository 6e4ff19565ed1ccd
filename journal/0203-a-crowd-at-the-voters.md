# A crowd at the voters

**Problem.** Before paying for 1,000 machines we put 1,000 workers on 64, 16 to a core, with the voters on eight of those cores. The
cluster never became ready. After three minutes fewer than 500 workers had joined, and it was not getting better. One voter's counters:

| a second | before | after |
|---|---|---|
| entries committed | 1,820 | 3 |
| entries applied | 294 | 3 |
| entries behind | 63,000 | 0 |
| status probes answered | 1,405 | 1 |
| all 1,000 live after | never | about 40 s |

Neither the simulation nor 1,000 processes on one machine had shown it: simulated voters are never short of time, and the local ones had
a fast core each.

**Cause.** Three things that are right for 16 workers. A call that is not answered in 0.5 s goes to the next voter too, so a slow etcd
gets nine writes for one. A worker whose look has failed writes a heartbeat twice a second until one succeeds. And it probes all eight
voters every second, to tell an election from a lost site. Each makes etcd slower, and so calls for more of itself. Any outage of
a large cluster's voters could have ended like this, not only the start.

**Options.**
- *Start the workers slowly.* It does nothing for an outage.
- *Give the voters machines of their own.* The design says that they may share, and it only moves the threshold.
- *Wake the workers through the ring of heartbeats.* The wave doubles at each hop, and ends as the same crowd.
- **Hold back**, in clusters of over 160 workers. After a failure, all but the coordinator and two deputies a site only read, at their
  idle pace, until a voter's revision rises. They probe nobody. Joins that failed are spread at 32 a second. A call is hedged
  quickly only by a worker that was answered promptly within ten seconds; others ask two voters in 4.5 s. A newcomer writes no
  heartbeats while its watcher has yet to hear of it.

**The price.** Such a worker may notice up to 4 s later that the voters are back, and cannot say which voters are missing meanwhile.
Its first write takes 2.25 s if its nearest voter is silent. Smaller clusters behave as before.
