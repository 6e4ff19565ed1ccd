# The sweep day on one machine

**Problem.** The first scaled-down sweep day lost 18 of its 152 jobs, and had not ended after 400 s.

| what | whose fault | now |
|---|---|---|
| 11 patches were refused as empty | the benchmark's: a share is whole parts, and it asked for one of 50 shares of about 35 parts | it takes fewer shares |
| 7 commits exited 2 with missing rows, though their senders stayed | the product's | see below |
| every upload waited for a word from every machine | the benchmark's. On separate machines, a cut site would have delayed all jobs | only senders report |

**The commits.** A commit first has the matrix assembled, and waits if that finds gaps. If a worker went down after that, the commit itself met the gap, and called it invalid input.
We found this by reading: the commits had failed well within the minute for which they wait. The matrix of a provisional job was whole once, so the commit now says `corrupt`, on which the client goes round again.
When the minute does run out, the commit cannot tell a dead sender from one that is cut off. It exits 3 if a node was down meanwhile, and otherwise 2. Always giving 3 would keep a script with a dead sender looping on a healthy cluster.

**The runs** are in [1565](1565-the-sweep-day-waits-for-disk.md). The machine was shared, at a load of 50 to 250 on 32 cores, so their times say nothing of the product's speed.
The arrivals are compressed 70 to 480 times, and the 5 to 20 s of each crash are not. In the shortest day most of the workers were down at times, and jobs were set aside for outliving seven coordinators. They ended all the same.

**The fairness rule failed twice, and we replaced it.** It allowed two jobs of a busy user to start *or end* while a light user's was queued, and seeds 1 and 2 had 9 and 3.
A sweep now fills the idle cluster, so many of its jobs end during any wait, and the queue promises only starts. The rule now counts starts, up to half a second before the light user's. That is weaker: the same records give 2 and 1.
Under seed 1's crashes a light user's change still queued for 34 s.

**Seen, and left.**
- Only the upload at the head of the line has caches evicted, and it asks every 2 s. With full disks about one job got in every 3 to 5 s, which probably bounds these small days. At the full size an upload takes minutes.
  Letting the next seven evict too would flush other users' caches sooner.
- A demand for room is held for 30 s. An upload that is quicker than that fills the room, and has it freed a second time. After the days with short disks, 150 and 148 of 153 matrices were gone, perhaps partly for this reason.
- A disk was lost just after `solve` had returned, with an only copy on it. The job stayed solved and unacknowledged, as designed. A load case and a patch on it exited 5, and `submit` with the same id acknowledged it. The benchmark's users now do that.
- A wrong guess: that a crash during the ordering made `valley` go dense. At n = 2,100 it is at the limit of 60%, with faults or without.
