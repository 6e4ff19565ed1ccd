# Floods that displace only themselves

**Problem.** The API bounded its connections and memory, first come first served. So whoever came first could keep them: 2,048 silent
sockets, or eight parts at a byte every few seconds, locked everybody out of a worker.

**Options.** A cap for each address fails forty engineers behind one NAT, and does nothing against many addresses. A minimum rate high enough to free
memory soon would cut off an honest user on a slow line. A fixed share for each user would slow the usual upload, which is alone. These were not built.

**Chosen.** Nothing is refused for being one too many; the one who has most gives way.
- A connection over the limit displaces the stalest of the largest party. Strangers count as one party, and among them each address as one.
- Each pool serves the user who holds least, and has a reserve for one request of a user who holds nothing. A lone user has what they had before.
- The minimum rate can then be low, 4 KiB/s, since it only has to end a hold and not to make room.

With these three and the second check of a token taken out, six of the eight tests in `tests/cluster/test_abuse.py` fail.

**Measured** on 8 local workers, on a machine with a load of 55 to 70 on 32 cores, so only the proportions mean anything. Three processes
attack one worker, while another user runs `farsolve status` through it 30 times and then solves n = 500. No command failed.

| attack | served a second | status, median and worst, s | solve, s | worker's cores |
|---|---|---|---|---|
| none | | 0.17, 0.35 | 2.3 | 0.04 |
| silent connections | 2,815 | 0.22, 1.18 | 2.1 | 0.65 |
| a handshake for each request, no token | 233 | 0.52, 1.23 | 3.9 | 0.37 |
| health, no token, 300 connections | 447 | 0.17, 0.28 | 2.0 | 0.16 |
| guessed tokens, 300 connections | 411 | 0.22, 0.45 | 1.9 | 0.14 |
| one user's status, 300 connections | 125 | 0.20, 0.38 | 2.1 | 0.15 |
| one user's list, 300 connections | 51 | 0.20, 0.25 | 2.0 | 0.10 |

The worker's memory rose from 30 to 161 MiB under the silent connections, and no further. An earlier run of ten commands reached 0.67 cores under handshakes.

**Wrong at first.**
- Ties in a pool went to the oldest request. A greedy user's line is always older, so a large request of another never got the pool. A unit test found it; ties now go to
  whoever was served longest ago.
- Pools bound how many requests are under way, and not their rate. One user's status requests, each a transaction in etcd, took 0.68 of a core of the worker. Pacing made that 0.15.
- The token was checked only when the head arrived. A stolen admin token could have held back the body of "add a token" until after its revocation.
- A displaced request was not audited, so a user could have hidden a deed behind their own flood.

**Not done.** New connections are not rationed, so a flood of them still takes much of a core. Rationing by address would queue the honest users of that address behind the flood.
