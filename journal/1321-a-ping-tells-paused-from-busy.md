# A ping tells a paused worker from a busy one

**Problem.** With 256 workers that each pause 2 s in 30, 17 are paused at any moment. A skeleton task has up to twelve neighbours, and a triangular solve asks a dozen or two shelves in each
of some twenty rounds, so nearly every step meets a paused worker. Each of the three hedges that we had (panels, slabs, passes) guessed from a clock: ask the twin after 1.5 times the usual time.
That needs a usual time. A task's includes the wait for its neighbours, and a helper's sweep queues behind those of 31 others, so the slabs' hedge already had a second margin of 1 s for queues.

**Options.**

| | a pause costs | a queue costs | needs |
|---|---|---|---|
| a timer from the usual time | 1.5 times the request | duplicates, which lengthen the queue | an estimate for each kind of request |
| always ask both | nothing | twice the bytes and the work, always | spare threads and links |
| ping while waiting | the patience and 1.5 round trips, once | nothing | a loop that answers while a kernel runs |

**Decision.** `Peers::ask_any` pings the worker that it waits for, and asks the next once a ping is overdue. Silence is remembered until the worker answers, so only the first request pays.
Each candidate has its own patience, which gives all three policies in one call: none for a twin that starts at once, 40 to 80 ms for one that has the result, and 0.5 s for a spare that would have to compute it.
A worker that is slow and answers pings is passed after a `longest` time. The rounds, the shelves, the slabs, the strips and the fine copy's patches all use it. The slabs' timer is deleted.

**Measured** on one loaded machine, 48 workers in four sites, `dam` at 18,000, every worker stopped for 2 s in 30, one run healthy and two pausing:

| seconds | healthy | pausing |
|---|---|---|
| a level of five rounds | 0.43 | 0.86, 0.84 |
| merging and factoring the root | 0.90 | 1.06, 1.13 |
| getting every strip's ranks from its only holder | 0.07 | 3.1, 3.1 |

The last line is what a step without a second holder costs: two pauses in a row. It is gone, since strips have twins and the ranks come with the compression's replies.

**What still waits for everybody.** We meant to let the fence go on without its stragglers, and did not. A job starts when A has one copy, so finding the parts needs every worker anyway,
and that runs beside the fence. A new load case also asked all workers for cached factors first. That now stops as soon as whole low-rank factors are found.
Preparing, starting the rounds and starting the team wait for nobody: a worker holds a request until it is ready for it.
