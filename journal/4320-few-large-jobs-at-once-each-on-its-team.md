# Few large jobs at once, each on its team

**Problem.** At [the peak](4211-the-peak-at-the-full-size.md) nine large solves ran at once, though a worker has three or four places. Three attempts were given up for memory, and one went on at a tolerance of 0.03. In [the next run](4460-the-peak-again.md) the kernel killed workers at 3.7 GB, with six jobs.

**Our wrong guess** was that the memory model was too low. The jobs' records showed something else: five of nine had been given 6 to 32 workers. A job did not wait for a team in which one worker was full.
It took the few workers that the cost model thought would do, in a long queue. Its team then read for it all the same, with held tiles, and the queue counted none of that. Twelve workers factored 60,000 unknowns for 242 s.

## Who may start

| option | |
|---|---|
| count the readers too, and keep the small allocations | The few would still do all the compressing |
| wait until each worker of the team has a place | Teams are drawn by chance, so one worker of three teams stops every newcomer, however small those teams are |
| a fixed number of large jobs | It suits one size of cluster |
| **run on the team, once its mean worker has a place and each has the memory** | chosen, from 16 GiB of raw matrix |

Smaller jobs and load cases have their own places, and pass a large job that waits for one. If it waits for memory, they pass only while older large jobs run, so it cannot starve.
With the peak's twelve sizes all queued at once, on drawn teams, the scheduler's test starts them in order, four to six at a time. **Whether that number ends them soonest is not measured.** Alone, a solve leaves its workers idle for half of the time or more.

## What is reserved

The fine copy was not. It is now four times its size over the team, for three holders and the compressor. For complex entries it is 2.2 times the model's: the peak's were 11.4 and 12.1 GB, where the model has 5.3.
The fixed 350 MiB are half a job's and half the worker's, and a large job leaves room for one load case. These figures come from the logs, and not from a local fit. The FP64 rung is not foreseen: it relies on the doubling below.

## One budget

Each job could hold a fifth of a worker in near tiles, a twelfth in sketches and 1/32 in slabs. That is 31%, so four jobs could take more than all of it, and no shortage took any back.
They now share a third, which one job alone cannot exhaust. Five times a second, a worker that keeps any drops the largest share while its process is over four fifths. A reader that has lost its tiles decodes again, with the same bits.

**Not in that budget:** the rows that a compressor gathers, an eighth for each job, which are claimed before they come; and the runs that a reader is packing, up to an eighth, which are not.
One turn at packing for all jobs was not built, since a reader that waits for a lost slab would hold up the others.

## A shortage

| before | now |
|---|---|
| Neighbours counted for their worst case at the start of the epoch, for all of it | Low-rank ones count for what they hold |
| Factors of a job that had ended since then could not be dropped | They can, and so can the tiles of a job that waits |
| Crowded out, a job that may go dense lost its rung | It goes back to its place in the queue, with twice the reservation. Its tiles stay until another job needs their memory |

No later job passes it, and after the fourth time it has its workers to itself. If no other job runs, or it is crowded out even then, it is paused as before.
Waiting in place was the other option. But two jobs that wait for each other's memory need a rule for which gives way, across hundreds of workers. The queue already is that rule.
