# A coded matrix keeps its fine copy, on fewer holders

**Problem.** The fine copy is most of what compressing moves: 10 to 14 GB at the full size, fetched once and then sent to three holders. Near passes need nothing moved, so we first meant to do without it.

**That was the wrong guess.** The figures are from [4210](4210-where-the-time-goes-from-coded-tiles.md) and [4460](4460-the-peak-again.md).

| a step of refinement | CPU-s of the team | alone, s | at the peak, s |
|---|---|---|---|
| with the fine copy, `dam` 250,000 | 7 | 0.5 to 0.9 | |
| by a near pass | 290 | 3.2 to 4.3 | 10 to 20, for `valley` 60,000 |

A solve has twelve steps or more, and a pass waits for its slowest reader. That `valley` of 60,000 had got no copy on 92 workers, and was at its 17th pass after 330 s.
The cost model knew nothing of coding, and charged a pass as a scan of raw rows, spread over all 256 workers.

**Decision.** For a coded matrix, each pass that only the want of a copy causes is charged its decoding on the team, and 2 s for each doubling of the team beyond 16. That is 5 s on 92 workers, and 7.6 on 222.
The three passes that any copy leaves are not charged so. They would buy a copy of nine digits, for twice the bytes, to save two thirds of a pass. Raw matrices are as they were.
In the next run of the peak, a complex job of 60,000 on 97 workers had its copy, of 5.6 GB. It had five right-hand sides, which also favour one.

## The third holder

It hides the case that both others are paused. By count, with pauses of 2 s in 30:

| | two holders | three |
|---|---|---|
| products that wait, with 80 patches | 30%, for 0.7 s: 2.5 s in twelve products | 2% |
| moved and held, for `valley` 105,000 | 28 GB | 42 GB, which is 400 CPU-s more at 68 MB/s |

In the second peak such a copy was filled for 106 to 141 s beside the root, in patches of 390 MB, while the kernel killed workers for their memory.
So there is a third holder only if all three take at most 1/24 of the team's memory. `dam` of 150,000 keeps it, `dam` of 250,000 is at the limit, and complex matrices of 105,000 have two. **This is from counts, and was not timed by itself.**
