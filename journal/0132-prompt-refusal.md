# Refusing sooner without a quorum

**Problem.** A submission just after a 2-2 split took 12.8 s to be refused. A worker gives the voters up after a
heartbeat has waited 4.5 s, the client's 6 s of patience started only then, and a request that had begun just
before waited its own 4.5 s.

**Why not less patience.** etcd's election timeout is 3 s, to ride out a pause of 2 s, and a split vote doubles it.

**Choice.** Tell the two cases apart. Once a heartbeat is overdue, the worker asks each voter directly. If most
answer, it is an election, and the client is as patient as before. If not, the outage counts from the first
unanswered heartbeat. Creating a job also stops waiting as soon as the worker has given up.

| a submission right after | exit | s |
|---|---|---|
| a 2-2 split | 3 | 6.5, 6.7, 6.7 |
| all voters pause for 2 s | 0 | 2.6 |
| the leader is killed | 0 | 4.0, 5.1 |

What remains is the heartbeat's 4.5 s, and 1.5 s for the client to find that the other half does not answer either.
