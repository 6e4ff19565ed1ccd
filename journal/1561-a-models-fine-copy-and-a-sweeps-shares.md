# A model's fine copy, and a sweep's shares of the cluster

**Problem.** `dam` 1,000,000 as a model made no fine copy, so 13 passes took 275 of its 428 s ([1505](1505-the-main-job-again-on-separate-machines.md)). Nor did 64,000 on three workers of 8 GB, which took 93 CPU-seconds in place of 74.

**Two causes.** The allocation asked the cost model about a stored matrix of that size. And a copy, held three times, could take only 15% of a worker's memory, so that stored rows stay cached.
A model has no stored rows. Its copy may now take 40%, and at a million should take 25%.

## A sweep

We gave the scheduler a hundred complex models of n = 105,000, at a guessed 5 ns an entry, and 256 workers of 3 GiB. **These are the cost model's figures, for the dam's ranks, and no run's.**

| | workers for each job | |
|---|---|---|
| the copy reserves nothing | not tried | Three jobs on a worker could want 120% of it. Their copies would give way, and each would make twelve passes |
| its patches are reserved | mostly 24 | `valley-top` compresses to 4.35 GB, where the model expects 1.6. Its rounds need 33 workers, so the high frequencies would have gone without |
| **and the rounds must fit at three times the usual ranks** | 48 | Sixteen run at once, for 124 s each: 13 minutes in all |

High frequencies will take longer than that: `valley-top` leaves a root of 35,000 unknowns, which took 41 s on a team of 100.

## One machine

By default, 64,000 now makes three passes, not nine. **Our one run took 97 CPU-seconds, so it shows no gain.** The machine was over four times overloaded, and we did not run the old code beside it.

A profile of 48,000 with six digits took 42 CPU-seconds. The model had about a fifth, fresh pages a tenth, and no function of ours over 3%. So no small change brings us to half of hmat-oss.
A patch could share the tiles of its holder's own strips, and not copy them. That would spare a tenth at most, and only on a few workers. Not built.
