# Skeleton rounds on the workers: tasks that run when they are asked for

**Problem.** The ring factored `dam` at n = 250,000 in 53 s, as a chain of 245 steps. Skeleton rounds ([1300](1300-skeleton-rounds-from-tiles.md)) have a chain of ten tasks and a small root,
but they use all 256 workers, of which 17 are paused at any moment, and any may crash.

**Options,** by calculation. Only the last was built.

| | for | against |
|---|---|---|
| a team of 32 in one site, and its twin in another | hops of 2 ms | eight groups a core, so 1.4 s of arithmetic a level at best; each core fetches 130 MB of tiles and pieces |
| all workers, with a barrier after each round | simple | ten waits for the slowest, each through the coordinator |
| all workers; each task waits only for its neighbours | one barrier a level; a group's row is where it was compressed | hops between sites; a lost worker has results that others need |

**Decision.** A task runs when somebody asks for its results, and asks for its inputs in turn. All workers rank a task's four hosts alike. While threads are to spare, the first two run it from the start, at two sites.
A spare host is asked when those have been silent for 0.5 s ([1321](1321-a-ping-tells-paused-from-busy.md)), and what it lacks is made again in the same way. So a pause, a crash and a new epoch need no code of their own.
The coordinator only plans a level and closes it. Each such *link* holds the digest of the one before and of every task, and the last is the origin of the root's panels.
If two runs of a task differ, the attempt ends, and the plain ring follows on the same tiles. A first round that keeps over half of its unknowns turns to the ring within the attempt.

Updates are not saved, only the finished factors, so a loss costs at most the rounds' time: 44 CPU-seconds in all at this size.

**From which size.** 16 workers in four sites on one loaded machine, `dam`, three alternating runs, in seconds:

| n | the ring: factor; refine; passes | with rounds | the whole solve, ring | with rounds |
|---|---|---|---|---|
| 10,000 | 0.7 to 0.8; 0.6 to 0.7; 5 | 0.6 to 0.7; 1.2 to 1.4; 9 | 2.4 to 2.7 | 2.8 to 3.1 |
| 16,000 | 1.7 to 2.3; 1.2 to 1.6; 6 | 0.9 to 1.1; 1.8 to 2.3; 9 | 4.4 to 5.5 | 4.6 to 5.1 |

The rougher factors cost three more passes, which eats the gain up to about 16,000. Rounds run from 20,000. The cost model's figures for them are those of [1301](1301-the-halo-the-colours-and-the-levels.md), at 175 Gflop/s.

**The first runs on 256 machines,** one each, with the dense halo that left a root of 17,000 to 19,500. We had hoped for 7 s in all.

| seconds | level 1 | level 2 | root | a triangular solve |
|---|---|---|---|---|
| calm, no fine copy | 3.5 | 2.9 | 8.2 | 0.42 to 1.5 |
| calm, with the fine copy | 7.4 | 2.9 | 8.4 | 0.37 to 0.80 |
| every worker pausing, with the fine copy | 9.5 | 3.3 | 11.2 | 0.6 to 2.9 |

What the timelines showed, and what we changed. These changes were made together, and none was timed alone.

| seen | our wrong guess | change |
|---|---|---|
| tasks took two to three times their CPU time, and some ten machines ran at half speed | a worker is either well or paused | a task's inputs come from whichever twin has them first |
| the fine copy's patches doubled level 1 | background traffic is free | they are filled later, when most workers idle |
| two machines were busy from the root to the end, and one wrote 2.4 GB | they held a slab | every saved panel was block 0 of one bucket, so the same two got both copies of all. The ring had that fault too. Blobs now start at their own index |
| the root's first two steps took 2.3 s, and ring holders sent up to 140 MB | | the rings stay out of the site that fills the shelves; a shelf enters a site once; saving begins at the root's middle |
| a shelf answered in 2 ms, and a round took 14 | a solve is bound by memory | 12 shelves for 24, and 3 slabs for 6: the coordinator pays for each message |
| the first touch of a page cost more than its use | | a worker keeps up to 256 MB of freed buffers during an attempt |
| getting the strips' ranks took 1.2 s | | they come with the compression's replies |

**With those changes and the smaller root of [1301](1301-the-halo-the-colours-and-the-levels.md),** calm and with a fine copy, one run: level 1 took 3.6 s, level 2 5.4 s, and a root of 7,159 unknowns 2.4 s.
That is 11.5 s for the ring's 53, and for the 7 that we aimed at. A warm solve took 0.2 s, and the saving 3 s.

- Level 1's first round ended after 2.6 s, and the other four took 1.0 s together. Each host must first fetch its block column from all 245 strips, the slowest included. Fetching during the compression's tail would hide most of that, and is not built.
- Level 2's first round ended after 3.0 s. The patches were then filled from the end of level 1, while every worker still had its rows of the next matrix to make. They now wait for that round. This was not timed again.
- Level 2's other rounds took 0.6 s each, which is one task on those machines. Only a shorter task would shorten them.
