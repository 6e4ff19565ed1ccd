# A cache without room for parity, and removed workers

## The cache

**The problem.** On disks that are over half full, a cache loses its parity, and then a minority of the disks can take it.

**Tried:** to evict parity only when a quarter of a disk is left. In the simulation, on eight disks of 32 MiB with caches of 2 MiB, three workers were then wiped. One run each:

| caches | outlive it now | with a quarter |
|---|---|---|
| 12 | 12 | 12 |
| 20 | 16 | 20 |
| 28 | 13 | 25 |
| 40 | 8 | 18 |
| 80 | 0 | 3 |

All were still stored before the wipes, under either rule. So the threshold moves the problem and does not end it.
No rule can: to outlive three of eight takes at least 1.6 times a matrix's size in any code, and about 3.5 times in ours. Disks that hold a cache only once must keep it weak or evict it, and weak loses less.

**Not taken,** for now. It gains at middling fills, but a new upload would more often wait for an eviction, which was not measured. It also changes the rule that the manual states, and nine tests of that rule failed.
A leaner form for caches, one copy and a code with no second copy, would take about 2.4 times on eight workers. The release before would take it for damage, so it needs a new format.

## Removed workers

**The problem** is what [3200](3200-a-majority-proves-nothing-without-the-voters.md) left: the voters go back to copies from before most workers were removed, and only those workers start.

**The idea** was that `remove` should fence the workers that it can reach. It can reach none: it refuses a worker that is live, and one that starts again while the cluster runs simply rejoins.
The mark of a drain is on such a disk, but members that all drain must come back from a power cut without an operator, and look the same.
What would work is a mark that a drained worker writes when it is stopped for good, and that a founding honours. That is a new step for the operator, and a new state, which needs a new format. Workers that were dead when they were removed would stay unfenced.
