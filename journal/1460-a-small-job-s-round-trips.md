# A small job's round trips

**The problem.** A job of 80 kB took 3 s, in 71 round trips in a row. Reading the path gave the price list, with sites 25 to 40 ms apart: a peek is about 27 ms, since four
voters must agree; a commit about 85, with its cross-check; a store write about 45. Most of the commits only read. The solve itself crossed the sites for every
triangular solve and pass, though its allocation was one worker, because the coordinator and the 32 parts were elsewhere.

**What changed.** The savings are calculated from those prices. They were not timed one by one.

| change | saves, in a row |
|---|---|
| One request opens, fills and commits a job of up to 4 MiB. Rights are checked once, and its claim is granted with its creation if 256 like it would fit | 4 commits and 3 peeks; about 12 commits for a load case |
| The worker that holds all of a small matrix coordinates and solves it, with the same dense engine and a group of one | about 30 round trips |
| A delegate runs the epoch of its appointment. Only the first request carries the record, so at most one process does | a peek and a commit |
| A lone attempt's log is written only if it lasts 0.4 s. A record without a log was already a case that recovery knew | 2 peeks and 2 commits |
| `recall`: a write starts from what this worker read in the last second. Its conditions confirm that, as they did the peek | a peek for each write |
| A record's anchor starts from a hint, and checks the roster in its last commit. If that has changed, it gathers the confirmations again | a commit for each record |
| Each write of a job also reads the roster's mark, which serves `for_whole_cluster` for 0.5 s. That is as if its body had taken 0.5 s longer | 40 ms twice, and 4 commits |
| A waiting client is woken by the announcement of the ending | half a poll |

Five commits are left in a row: create, commit, start, end, and the record's confirmation. Fetching x is a sixth.

**Measured.** `bench/run crowd`, 16 workers, one run on a machine with a load of about 30 on 32 cores, before the roster's mark was added: a tiny job 1.30 s and a tiny load case 1.38 s (medians of six).
With it, at a load of about 90: 0.98 s and 1.27 s (two of each), and 27 and 33 commits of any kind.
In the simulated world, from the request to the ending: up to 1.12 s before that change, and under 1 s from each of eight workers after it.

**Not chosen.**
- Reads by a quorum of applied states, without the log. Five voters meet the four that confirmed any commit in only one, which may be damaged or replaced. That weakens a fence.
- A second, local solver for small jobs. It would repeat the ladder, the growth checks and the reuse of factors.
- Going alone with parts that lie elsewhere. Each of seven passes would fetch 32 parts, one after another.

**A wrong guess.** A job reserved for the dense method can adopt low-rank factors, so "dense" did not follow from the reservation. The simulation found its unlogged panels.

**Found on the way.** Between an acknowledgement by the outcome and its record, a matrix asked for parity. Faster jobs made the first repair scan fall into that window. It now asks for two copies.
