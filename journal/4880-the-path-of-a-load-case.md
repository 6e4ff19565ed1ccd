# The path of a load case

**Problem.** One load case on coded `dam` 250,000 took 35 to 44 s on 256 workers that pause, where the aim is 12. Refining the first job took 27 s.

**Method.** The logs and timelines of three load cases at 42adf2db, and the order of requests in the simulation.

| step | its requests | seconds, in the three runs | limit | what was done |
|---|---|---|---|---|
| commit | open the upload in etcd; write b; read the manifest; an inventory of 50,000 slabs on all workers, and any repair; queue it | 4.7 and 7.0, in two of them | 0.6 | [the inventory runs beside the solve](4881-a-load-case-starts-before-its-commit-ends.md) |
| start | the epoch in etcd; `FindFactors`; the roll call, and beside it the manifest and a second inventory | 4.6, 6.6, 1.9, of which the inventory 3.5, 6.3, 1.6 | 0.5 | [the coordinator remembers](4882-a-load-case-finds-things-where-they-were-left.md) |
| taking up the factors | the analysis, the links, `PrepareLowRank`, `StartTeam`, the footprints | 0.6 | 0.2 | nothing |
| filling shelves | 1.2 GB for each of three holders, if the coordinator is at another site | 4, in the first | 0 | [it is at the same site](4882-a-load-case-finds-things-where-they-were-left.md) |
| 12 or 13 solves | 10 rounds of 12 shelves, and 5 hops through the root | 13.8 with the filling, 8.0, 8.3. The best took 0.31 | 2.5 | [packed rows](4884-packed-rows-and-two-ways-at-once.md) |
| as many products | x to 10 relays, on to 30 at other sites, 80 patches, 8 adders | 5.4, 6.3, 5.3. The best took 0.17, and two waited for a pause | 2 | [late holders count](4883-the-fine-copy-stays-whole.md); [two ways at once](4884-packed-rows-and-two-ways-at-once.md) |
| two near passes | x to every reader, and sums back | 6.1, 5.4, 6.1 | 1.8 | |
| the gate's pass | likewise | 4.8, 4.2, 5.6 | 2.3 | [one fewer for many loads](4885-four-epsilon-was-inside-the-noise.md) |
| the coordinator's arithmetic | | 1.4, 1.3, 0.9 | 0.4 | nothing |
| the result | write x, end the job, put that on record, download | 1.7 and 4.0, in two of them | 0.6 | nothing |

The limits of the passes are the median reader's time, and those of the solves and products the best seen, less half of a solve's bytes. They add up to **11 s with no pause and no tail,** so the aim of 12 is this design's limit.
A load case has no verdict's columns and no estimate of the condition: it has its matrix's certificate. So nothing was left there to spare.

## Weighed and left

| option | why not |
|---|---|
| a product that does not wait for its last patch | The missing term is as large as any other. All steps until it comes would gain nothing |
| an earlier first pass, with steps beside it | What the pass does not see of x, the steps after the second pass must make up. The chain is as long |
| an earlier second pass | 1.5 steps, or about 1.3 s, by count. But [a miss](4361-why-a-load-took-a-second-exact-pass.md) costs an exact pass |
| no second near pass | 5 s. x would end near 1e-14, and not at 3 ε. The gate allows that, but it is a weaker answer |
| the first job's directions | The factors' error is spread over all modes, so a few dozen directions remove little of it. Not measured |
| all factors on one worker | A solve would take 0.24 s and no message. But 1.2 GB take 18 s to reach it |
| shelves that are regions, and keep their rows between rounds | It would remove most of the caller's bytes, and is what is left to gain in a solve. A holder's twin could then no longer take over at any round |
| a copy of nine digits | It saves a near pass and three steps in each load case, and doubles the bytes of every first job |

**What stands in the way** is 12 steps and three passes in a row, each of which ends with its slowest of 15 to 250 machines.

[4962](4962-where-the-time-goes-after-the-changes.md) has what was then measured at the full size.
