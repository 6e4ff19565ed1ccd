# Moving tiles off slow workers

**Problem.** On 64 machines the timeline showed most workers busy for 61 to 77 s of a 177 s factorisation, and two for
128 and 168 s. Both shared their core with a voter. Every step waits for the slowest worker.

**First cause: we were loading the voters.** Every worker wrote a heartbeat each second, and 63 waiting clients polled four
times a second. Now, in a large cluster, an ordinary worker mostly looks instead of writing, and a waiting client's worker
polls once a second until the end is near. I first slowed the looks too. Then a lost site took too long to show, and a test said
so; now a site that is silent as a whole is marked down at full pace. The price: one dead worker of 256 shows as down after about
17 s, not 6. Jobs do not wait for that, since their coordinator polls its own workers.

**Moves.** Workers time their trailing updates. When moving tiles would pay, the coordinator starts a new epoch in which the new
holders fetch them. It is a recovery with one more source of tiles, so a move that fails is just a lost tile.

| 64 machines, n = 64,000; one run each | moves | solve, s | WAN, × matrix | commit |
|---|---|---|---|---|
| `dam`: any worker whose updates ran slowly for 3 s | 18 | 138.7 | 1.62 | `dd5e527` |
| `dam`: only saturated workers, doubling the evidence each time | 3 | 70.6 | 1.11 | `237eaa8` |
| `random`, FP64, no moves | 0 | 192.5 | 1.59 | near `baseline` |
| `random`, FP64, as in the second row | 5 | 157.5 | 2.57 | `237eaa8` |

**What I got wrong.**
- I took the time of an update for the worker's speed. On one core it also counts the transfers that happen meanwhile, and those
  come in bursts, worst at the start of an epoch. So each move made the next one look necessary. Slowness now counts only in a
  worker that has no idle time.
- I let tiles go to any worker. One in another row group must also receive that group's multipliers, here across the WAN, and
  bytes cost these machines about eight times what my model said. Since `c3b8846`, tiles leave their group only if all of it is slow.
- I expected moves to pay on uneven machines. After they were made rarer still (a gain of 20%, in three looks), one move on 16 such
  machines gave 79.6 s, against 76.7 s with `least_move_gain = 1`, which turns them off. The paces drift too much. Their worth for a site that
  really is slow has been shown only in the model and the simulation.

The price of a byte was a constant until a run on 64 machines (n = 125,000, `37ad393`) stood nearly still for 45 s. The timeline showed one
worker sending and receiving about 1.5 GB for 11 steps. It had probably collected tiles of several row groups, through a recovery and two
moves. The price now comes from the measured speed and bandwidth.
