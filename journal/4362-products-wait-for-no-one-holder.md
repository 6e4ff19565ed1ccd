# Products wait for no one holder

**Problem.** At [the full size](4210-where-the-time-goes-from-coded-tiles.md) a product with the fine copy took 0.45 to 1 s, though the median patch took 0.1 and an undisturbed product 0.28. Its calls turned to another worker only one after another:

- A patch's second holder was asked after twice the usual time.
- An adder that was busy, but answered pings, was waited for without end. One that was replaced had all its patches multiplied again.
- The 24 relays at other sites were chosen without a look at them. With pauses, one of them is stopped in four products of five.

**Decision.** While an adder has served at most two callers, it asks two holders at once. A late adder's twin is asked too, and holders keep each caller's latest product for it. The caller pings its relays and adders for a second after each product, and passes by silent relays.
The second holder doubles a product's arithmetic, which is 7 CPU-s at that size beside 290 for a near pass. Many helpers keep the holders busy, and so do without it.

**Method.** The simulation with 128 workers and 4 x 4 patches, in which a patch was made to take 0.08 s, and 0.35 on every seventh worker. Two healthy load cases and eight with every worker stopped for 2 s in 30, for each of two seeds.
The changes were not timed apart. An adder was then late after 1.3 times the median, and now by [the common rule](../src/job/protocol/lateness.hpp).

| seconds, the mean for each seed | before | after | floor |
|---|---|---|---|
| a product, healthy | 0.40, 0.24 | 0.13, 0.13 | about 0.12 |
| a product, with pauses | 0.46, 0.30 | 0.15, 0.16 | |
| a load case, healthy | 4.1, 3.2 | 2.2, 2.4 | |
| a load case, with pauses | 5.8, 4.3 | 3.3, 3.3 | |

On 64 real workers that shared four busy cores, a load case on `dam` 6,000 took 1.5 s when healthy, as the mean of six. Stopped by turns, ten took 2.1 s on average, and 1.7 in the median. Two of them waited for a whole pause.

**So the aim of 1.25 times is met by the median, and missed by the mean: 1.35 to 1.5 times.** A job of two seconds doubles if its coordinator is stopped, or both holders of a strip.

## Left as it was

| | why |
|---|---|
| The triangular solves | They already ask a late shelf's twin. Their 0.45 s is mostly the bytes through their caller |
| The tails of passes | Twins already share their strips. A third worker would take as long to fetch a strip as its holder takes to decode it |
| The rounds and the root | Their longest waits at the peak came from [a poor balancing](4360-a-transposed-model-was-badly-balanced.md). They were not timed under pauses again |
| The coordinator's own arithmetic | 5.9 s for `valley` 105,000 with two loads. Not profiled |

In the same simulation, a load case on *dense* factors took 2.2 s when healthy and 21 to 26 with pauses. Its solves go through many holders in turn, and none has a twin.
