# A member lives as long as its process

**Problem.** A voter resumed etcd from its disk, and a disk cannot say that it is old. Ticks, marks in the log, comparisons of logs and a gate at the peer port each detected one more way
for two histories to meet, and each left a narrower race: [841](0841-a-frozen-leader-led-old-disks.md) and [960](0960-two-histories-were-spliced.md). Both histories had one cluster id, so etcd itself saw nothing wrong.

**Choice.** Nothing on a disk votes again. [0052](0052-old-and-empty-voters.md) had rejected that for two reasons, and both have an answer now.
- *After a power cut there is no quorum to rejoin.* A majority starts a new cluster with a random token, and the workers decide from their own records what counts in it. [1012](1012-the-seed-of-a-new-cluster.md) is about its first keys.
- *Each restart lowers the number of votes.* The old member is now removed last. etcd lets no two members share a URL, so the dead one is first given that of a local socket which does not exist.

The supervisors broadcast their state, and two pure functions decide: `next_step` for a voter's own member, and `next_change` for the leader's list. A seat goes to a random ticket that is good for one start.
Clusters need no order: founders are a majority and kill their old members first, so at most one cluster can commit. Rival calls merge into the one with the greatest token.

**Not built.**
- Remove the old member and then add the new, as before. With three restarts at once, three voters of eight could commit.
- Start with one member and grow. The first commits would lack a majority, and seven learners take ten seconds.
- Carry etcd's outgoing calls through the supervisor too. It could answer at once for a voter that is cut off, and so mend the worst row below, at the price of a second proxy under all of Raft's traffic.

**What it costs.** Seconds, as the median and the worst of three runs, and of ten for `local up`. 35cd599 and this design took turns, with eight voters and eight workers in four sites 25 to 40 ms apart.
The one machine had 32 cores and a load of 25 to 60 from other work. The database held one job.

| | before | after |
|---|---|---|
| `local up` | 3.8, 4.5 | 2.4, 2.7 |
| a killed follower votes again | 1.3, 1.4 | 1.5, 2.4 |
| three do | 1.4, 1.5 | 5.0, 5.1 |
| one does while a site is cut off | 1.4, 1.4 | 18, 29 |
| all nodes are killed: etcd has a leader | 1.6, 1.7 | 2.1, 2.1 |
| and a new small job is solved, which includes the workers' founding | 4.3, 5.7 | 8.8, 9.2 |
| only five voters return: etcd has a leader | 1.4, 1.4 | 7.0, 7.5 |

A joining etcd calls every member twice, and waits 4 s for each that is cut off. The other five commit meanwhile. Five voters wait 5 s for the rest, who may only be paused.
`local up` no longer needs a head start for the first voter: the peer port opens only once etcd has a log, so new members do not wait for each other's answers. The two sides' shares of that gain were not measured apart.

**Checks.**
- `SeatRules` searches all 18,081 states of one voter that gets three new seats, with up to three requests in flight and leaders that believe anything. Removing a dead learner at once, as 35cd599 did, fails it: a late promotion gets the old seat removed, and the late removal then takes the new one.
- `Storms` runs the real supervisors in the simulated world, over a model of etcd's quorums: 2,000 storms with restarts, power cuts, pauses, one-way cuts and old, empty and hanging disks. 7,719 clusters committed, and no invariant broke. The suite runs 80.
- `test_voters.py` and `test_foundings.py` use real etcd.

**What failed on the way.** The simulation found the first three.
- A voter enlisted under a call that another voter knew to be closed, left, and enlisted again, without end.
- One broken connection during the copy of the seed cost a bare majority its founding.
- A founder could start etcd while the private etcd that examines its old database still ran, on the same sockets.
- By reading etcd's source: it drops a learner's flag when its URL changes, while Raft keeps it. So the retired URL says which kind it was.
