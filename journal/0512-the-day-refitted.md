# The day, refitted

**Problem.** The played day knew only dense solves, uploads with their parity, and a site's links as one. It now has both methods, parity that yields, each of the twelve links, the claims' rule for
the disks, and uploads in their order. Activities share cores and links max-min fairly (sharing.cpp).

At 1 Gbit/s the slowest job took 1.5 times what the links allow for one copy, against an aim of 1.3. We tried remedies in the model before building any. All are predicted, on the median day of 20.

| | minutes at 10 Gbit/s | at 1 Gbit/s | over the links' limit | days within two hours |
|---|---|---|---|---|
| as built | 14 | 104 | 1.49 | 18 |
| a user's upload waits for its earlier one | 13 | 96 | 1.46 | 17 |
| no disk reserved for snapshots | 17 | 99 | 1.51 | 13 |
| both | 13 | 99 | 1.42 | 17 |
| no such reserve, and one upload a site | 13 | 93 | 1.36 | 18 |

**None was built.** The best still misses, needs to know where a client is, and gives up the room that a job which goes dense needs for promise 4.

**Wrong guess.** We expected more room on the disks to help. It admits more uploads at once, and a job that then has to queue sends its parity, which is 1.6 matrices more on the links.

**Not tried.** Keeping the first copy in the sender's site would leave the other sites' links alone. It would put half of every matrix's copies on a quarter of the disks.

## Many senders that wait

Each of 256 senders of a waiting upload asked for room every 2 s, and each time its worker asked all 256 for their disks: by our count 100,000 calls a second for three such uploads.
Above 32 workers, a measurement now serves all of an upload's senders for 1.5 s.

## A thousand workers

With the data's cost left out (`dam` of 2,048 in the simulation, all workers in the crew), a low-rank solve took 1.29 virtual seconds on 64 workers and 4.65 on 1,000. A crew of 1,000 is polled every 4 s, and
a poll that had begun before the team slept through its panels. It now takes 0.94 s. That says nothing of 1,000 real connections, and n = 64,000 has not been run again on 1,000.
