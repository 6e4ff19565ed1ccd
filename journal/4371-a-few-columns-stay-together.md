# A few columns stay together

**Problem.** In [the peak's third run](4460-the-peak-again.md) most jobs had 3 to 7 right-hand sides. From four on, those of 105,000 complex unknowns were divided among helpers, with one to three columns each. That rule dates from raw matrices, where the bytes through one link were the cost.

- Each batch has its own chain of solves and products. With four batches, each spent 17 to 20 s in 11 products with the fine copy. A job of 60,000 that kept five columns in one batch spent 2.9 s in 7.
- [Twins share a strip](4001-twins-share-a-strip.md) only for a batch that is alone, and a company asks them later. Half of a pass was done in 3 to 8 s, and the last rows came after 23 to 49.
- With the transpose, every batch decodes all of A by itself.
- A helper that was cut off left its batch to its backup, which made all the passes again, alone.

**Decision.** Up to eight right-hand sides of a coded matrix of 20,000 unknowns or more are one batch on the coordinator, if its memory for refinement has room for them and for the verdict's columns.
If it has not, helpers take them as before, since two batches in turn would take twice the passes. By calculation, a worker of 4 GiB has room for six columns of complex 105,000, and for five of real 250,000.
With the default `batch_bytes`, smaller matrices never divided so few columns.

**Method.** Coded `dam` 20,000 with five loads, on 12 workers that shared four busy cores. `batch_bytes` was scaled to six columns, as it is at 250,000. The figure is all workers' CPU-seconds for a load case.

| | batches | CPU-s |
|---|---|---|
| before, one run | 3 | 21.1 |
| now, two runs | 1 | 15.0, 15.1 |

The cores' other load differed between the runs, so their wall times say nothing. **The full size has not been run with this.**

**It may not shorten the worst tails.** In three passes the last rows came from one saturated machine, although late readers' twins were asked. Eleven of that job's 198 strips had no second reader, and sharing does nothing for such a strip. We did not check whether that machine held one.

**Left as it was.** The team is still told to expect helpers, so shelves are filled at every site. The memory is known only when refinement begins.
