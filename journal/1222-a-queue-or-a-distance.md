# A queue or a distance

**Problem.** [1070](1070-bulk-traffic-cost-the-quorum.md) left two faults. A sender that joined a busy link took its queue for distance, and starved the others. A route that grew longer was taken for a queue, and stayed slow.
And second copies that follow a running solve would have added 160 ms to each of its messages on a full link.

One sender cannot tell the two apart. So those in doubt hold back together, for a moment in every 5 s of the wall clock. All figures are from the unit test's imaginary link of 40 ms.

| | before | after |
|---|---|---|
| ten latecomers: the least share of the link | 0.7% | over 7%, of a fair 10% |
| their queue, s | up to 0.7 | 0.2, with peaks of 0.33 |
| 20 s after the route has grown to 300 ms | slow until the connections closed | over 95% used |
| one sender on a true 300 ms | over 98% used | over 98% |

**What failed.**
- Holding back to 90% of the believed distance showed nothing, since the starved senders' least windows filled the gap. The latecomers settled on 0.17 s. It is now 65%, but at most 70 ms short, which costs a long route 1.4%.
- A crowd of 128 that held back for 0.25 s sent nothing meanwhile, refilled the queue at once, and believed it. It now holds back for a whole round trip.
- Polling every 20 ms on a long route slowed the window's growth. It is an eighth of the round trip, from 2 to 10 ms. Its gain in CPU time was not measured.

**Background traffic** has windows of its own, which aim at 1.2 distances and 8 ms. They fill over 95% of an idle link, with a queue under 35 ms, and keep 128 KiB in flight beside bulk traffic or while all compute threads are busy.
A niced thread would not have helped: on small virtual machines most of a byte's cost is outside the process.

**What is left.** Clocks that differ by over 30 ms spoil the common moment, and the shares are then as uneven as before. A background window never believes a longer route. None of this was timed on real links.
