# The day at 1 Gbit/s, and the refit

**Problem.** The slowest job was predicted to take 1.49 times what the links allow for one copy, against an aim of 1.3.

**Cause.** It belongs to the opening sweep, and its site's three outgoing links bound it. They also carry a quarter of every other site's matrix, as second copies; a sixteenth for every solve;
and 0.4 for every job that stores parity, which a solve on such links did after 300 s. The last solve comes on top.

All figures are predicted, for links that carry their full rate: the median and the worst of 20 days.

| | single jobs after the burst | sweeps | built |
|---|---|---|---|
| before | 1.47 / 1.92 | 1.38 / 1.86 | |
| sketches, so a solve sends 0.09 matrices | 1.38 / 1.82 | 1.35 / 1.84 | yes |
| and [claims for two copies](0531-room-for-parity-on-demand.md) | 1.30 / 1.81 | 1.30 / 2.03 | yes |
| **and parity yields for 900 s** | **1.28 / 1.69** | **1.25 / 1.91** | yes |
| that, and a user has two uploads at a time | 1.32 / 1.61 | 1.22 / 1.67 | |
| or one | 1.31 / 1.83 | 1.21 / 1.56 | |
| or a site has one | 1.26 / 1.45 | 1.17 / 1.59 | |
| or the oldest upload goes first on every link | 1.41 / 1.81 | 1.45 / 2.02 | |
| or one copy stays in the sender's site | 1.13 / 1.57 | 1.07 / 1.45 | |

Limits on uploads help the worst days, but would leave fast links idle wherever the clients are the bottleneck. A copy in the sender's site is the real cure. It needs the client's site, and claims for each site:
a sweep of four would put 31 GB on each of its disks, which that row ignores.

**Wrong guesses.** Strict order on the links makes things worse, since every upload needs a little of every link. And the new claims alone gained nothing (1.50): they helped only once solves were light.

**The refit** has pauses and busy cores by [the service's rules](0530-promises-under-load.md), and three figures from five measured bursts. One is that a capped link carried 85% of its rate, and with that
the day is at **1.63, a miss**. Our caps drop packets, so real links may do better. A capped burst from three sites was kept out of the fit: we wrote down 162 s, and it had taken 196.
A second run took 186. The model before the refit said 120. The compressed day was not in the fit either: played, its slowest job takes 525 s, and it took 719.
