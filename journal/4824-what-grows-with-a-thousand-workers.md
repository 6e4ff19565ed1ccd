# What grows with a thousand workers

**The question.** A solve of 64,000 took three times as long on 1,000 workers as on 64. What is linear or quadratic in the workers?

**In the simulation,** `dam` of 2,048 on a team of 16, with requests counted until the answer. One seed. It has round trips, but charges nothing for a handshake or for a message's handling.

| workers | answered after, s | a load case, s | writes | inventories | news of the job | checks of the generation | requests of the passes and the compression |
|---|---|---|---|---|---|---|---|
| 64 | 1.58 | 1.36 | 896 | 640 | 192 | 192 | 488 |
| 1,000 | 1.93 | 1.91 | 14,000 | 3,017 | 3,000 | 3,000 | 488 |

Nothing in a solve is quadratic, and the arithmetic stays on the team. But a job makes about 24 requests of every worker, from a few of them, since its b, its manifest, its records and its x have parity on all. The parity of A itself is quadratic in connections: every holder sends to every worker.

**On machines,** with four workers to a core, two solves took 48.8 and 39.5 s. The first spent 6.8 s between its refinement and its end, and the second 1.5.
Both coordinators had called all workers at their start, 47 and 28 s before. A connection is closed after 30 s without traffic, so we take it that the first had to shake hands with 920 workers again.

**Change.** While an epoch runs, its coordinator pings the workers outside it every 15 s, if there are 64 or more. **The gain has not been measured.** The test is `Team.HasACoordinatorThatStaysInTouchWithManyOutsiders`.

**What stands in the way of 1.25.** The second solve took 8.7 s to call the roll and find its parts, which is when a fresh coordinator shakes those hands, and 13 s to compress on workers that had a quarter of a core.
The handshakes could go only if small blocks had their parity on fewer workers, which the promise of any minority forbids, or if they went through relays in each site. Neither was built.
