# The whole-cluster simulation

[docs/testing.md](../docs/contributing.md) says what it does. This is why, and what it found.

## Choices

- **Tiles are judged against a replay, with a measured tolerance.** Refinement repairs a slightly wrong tile, so a
  right x proves little. A fixed tolerance cannot suit both `orthogonal` in FP64 and `hilbert` in FP32. So three
  copies of the replay are shaken by a unit of round-off at each step, and a tile may be 50 times as far off as
  they are. Typical tolerances are 1e-14 to 1e-12 in FP64 and 1e-5 to 1e-4 in FP32. About 3% of tiles are too
  sensitive to judge.
- **Faults wait for a message of some type**, and strike its sender or receiver, instead of coming at random times.
- **Some paths need a plot.** With random faults alone, no tile of another history was met in 600 seeds. With a
  site cut off just as its decision leaves, and a job with wide panels, 18 of 40 such seeds meet one.
- **A process for each seed**, so that a broken invariant ends only that seed.

## Bugs found

| seeds | what happened | cure |
|---|---|---|
| 94, 348, 400, 627 | one pair of sites cut: epochs failed for ever | links are tested at the muster ([0081](0081-partial-cuts.md)) |
| 1193, 1764, 1833 | a coordinator cut off from the workers, but not the voters, kept its role | it stands aside (0081) |
| 412 | a worker short of memory and disk was given the same tiles for ever | it gets no more, and caches are evicted |
| 206, 12095 | waiting for snapshots shrank their own limit | the wait is bounded ([0082](0082-snapshot-spiral.md)) |
| 12095 | reset connections at the muster left one worker of four | the fence is sent up to three times |
| 1037 | `recover`, at a worker that reached no other, declared the table whole and lost an acknowledged job | most live workers must answer |
| 256 workers | guarded fiber stacks used up the process's 65,530 mappings | further stacks come from the heap |

The seeds are those of the day; any change to the code changes what a seed does. No wrong tile, checkpoint or x
was ever seen. One check was itself wrong: seeds 314 and 657 took it for a fault that a job was refused as too
large after a worker had been drained. It now accepts that refusal only if the remaining memory is too small.

## Planted bugs

| temporary edit | seeds that failed | how it showed |
|---|---|---|
| keep tiles of another history | 4 of 200 | a tile differs from the replay |
| forget that a snapshot's winners were retired | 7 of 200 | the same |
| change one element of a restored tile by 1e-7 | 14 of 200 | the same |
| skip the store's fsync | 23 of 200 | a job never ends |
| write no parity | 18 of 200 | the same |
| never ask again for a lost piece | 2 of 200 | the same |
| count one copy as protected | 2 of 200 | acknowledged at one site |
| give a worker up after 1.9 s | 2 of 200 | a recovery from a brief pause |
| write to a job without checking the epoch | 0 of 200, then 9 of 400 | a write by a former coordinator |
| accept pieces of another epoch | 0 of 1,000, then 1 of 40 plotted seeds | two histories in one epoch |

The last two were missed at first. They led to the check of who writes a job, and to the plot in which a dead
site's decision arrives late.

## Runs

Seeds 1 to 1,000 take 47 s on 18 cores, and 450 s of processor time. They judged 1,166,502 tiles, 8,326
checkpoints and 5,606 results, and took these paths, among others:

| path | times | seeds |
|---|---|---|
| a coordinator took a job over | 603 | 391 |
| steps past the checkpoint were adopted | 539 | 402 |
| a tile of another history was dropped | 160 | 18 |
| a tile was restored from a snapshot | 2,680 | 144 |
| tiles spilled | 918 | 132 |
| a tile moved off a slow worker | 30 | 9 |
| a worker was left out for a broken link | 107 | 33 |
| a block was rebuilt from parity | 5,870 | 176 |
| the job table was recovered from the store | 59 | 58 |

`FARSOLVE_SEEDS=1-100000 build/bin/simulation_test` needs about 13 hours of processor time, and **has not been run
to its end**. Seeds 1,001 to 29,000 were run, on successive versions of the code; only 12095 failed (1037, 1193,
1764 and 1833 failed later, under faults added since). 300 seeds also passed under AddressSanitizer and
UndefinedBehaviorSanitizer.

With `FARSOLVE_WORKERS=1000`, seeds 1 and 2 passed. The first took 75 s of processor time and 1.8 GB. The second
cut 250 workers off and then crashed another. With 256, seeds 1, 2 and 5 passed. Seeds 3 and 4, whose budgets
for lost work are under 2 s, were stopped unfinished after five minutes and 6 GB each. The likely cause is that
every small snapshot goes to all 256 workers, as [0202](0202-a-thousand-workers.md) later confirmed.

**A wrong reference.** Seeds 33589 and 75641 (`twin-rows`, FP64) found a tile 4e-10 and 1e-10 from the replay. Exact rational
arithmetic on the same input and winners put the engine within 8e-16 and 3e-15. The replay divided by Gauss-Jordan elimination, which is not
backward stable; it now substitutes, with the same tolerances.
