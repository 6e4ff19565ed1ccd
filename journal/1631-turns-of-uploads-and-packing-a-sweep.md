# Turns of uploads, and packing a sweep

## Turns

**Problem.** An upload's rank was the number of its user's unfinished jobs, and every start of one of them moved it back. The sweep's user always has one, so frequency38 waited over 916 s, and a model that came 308 s later passed it.

| option | why not |
|---|---|
| by arrival | a hundred uploads that are opened together keep everybody out for hours |
| by arrival, plus a handicap for each earlier job or byte | the same, once the cluster is slower than the handicap assumes; and it needs a rate |
| **round robin, with a turn that never moves** | a user's second waiting upload can be passed by later ones of others |

A user's first waiting upload has its turn from its arrival, or from that user's last grant if that is later. The cost falls well: on the sweep day the large models have the least time to spare, and a frequency the most.

## A sweep

**Problem.** Eight frequencies of 105,000 ran three at a time, each on all 256 machines ([1564](1564-the-full-size-again.md)).

It was neither the client's window nor the memory. A job spares workers as far as the queue's backlog allows, and that counted only busy threads. By the cost model, at 2.5 ns an entry:

| workers | 32 | 64 | 128 | 248 |
|---|---|---|---|---|
| seconds | 37.9 | 28.9 | 25.1 | 23.3 |
| of those, busy | 19.2 | 9.9 | 4.9 | 2.5 |

So eight jobs made a backlog of 20 s, less than one job's length, and the scheduler's test reproduced the three. **A hundred would have been packed all along,** so the 35 minutes that we had extrapolated were wrong,
unless any other user had a job or an upload: then only two of the sweep counted.

- What is scarce is the three places on a worker. A low-rank job now counts for at least a third of its length.
- A user's jobs beyond two count for that user alone, whether or not they have a turn. So a light user's job is no longer given fewer workers because of a sweep's queue.
- The hundred went onto 32 workers each, whose memory holds the rounds of one job at short waves, though three share it. A job now counts on two thirds, which gives it 48 to 64.

A fourth place was not tried: a stored job of 250,000 reserves 0.9 GB of a worker's 3.5, and the light user's spare place needs the rest.
