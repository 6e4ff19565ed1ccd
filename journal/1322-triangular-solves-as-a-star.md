# Triangular solves through the rounds: a star within one site

**Problem.** A solve went through 2.5 GB of panels on one core at a time, in about 1 s at n = 250,000, and a dozen or more come in a row. With skeleton rounds the groups of a round are independent,
but a solve has two sweeps of eight to ten rounds, each an exchange.

**Options,** calculated for 250,000 unknowns, 120 MB/s a worker and 30 ms between sites. Only the last was built.

| where the rows are | hops | a solve | a pause |
|---|---|---|---|
| with each group's worker, passed between neighbours | 20, across sites | 0.3 s of latency alone | state is lost with the worker, so both twins must run every solve |
| the same, in one site | 20 short ones | under 0.1 s | the same |
| with the caller; the twin of each shelf at another site | 20 round trips | 0.2 s | one of 24 holders is paused four times in five, and then every round crosses sites: 0.7 s more |
| with the caller; two holders of each shelf in the caller's site | 20 short round trips | 0.2 s | 50 ms, once |

**Decision.** The caller keeps y, and sends each *shelf* the rows of its groups, round by round. Holders keep no state, so any round can go to the twin. It costs the caller's link about 6 to 10 MB a column.
Groups are dealt round the shelves in the order of their rounds, so all shelves work in each round. A shelf has 64 MB or more, and there are at most twelve: we began with 24, and the messages cost more than the arithmetic ([1320](1320-skeleton-rounds-on-the-workers.md)).

Every site gets two holders of each shelf and of each slab of the root, if that takes under an eighth of their memory. Only the coordinator's site is filled at once. The others are filled when a helper first asks, so a job with one
right-hand side pays nothing for them, and many spread over four times the cores. The groups' own workers keep their factors too, so the loss of the coordinator's site loses none.

What comes back is added in the order of the shelves, not of arrival, so a solve has the same bits whichever holder answers.
