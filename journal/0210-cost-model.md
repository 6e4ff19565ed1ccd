# One model for the workers, the grid, d and the estimates

**The problem.** d was 256 or 512 by n, the grid was square, and a job got one site or every worker. The queue's estimates assumed
50 Gflop/s and 0.09 s a step, where small machines take 0.17 to 0.3 s. On 1,000 workers a job of n = 64,000 would take all.
[docs/queue.md](../docs/sizing.md) has what replaced this.

**Where the figures come from.**

| option | |
|---|---|
| settings that an operator fills in | not built: they go stale, and nobody knows a worker's usable bandwidth |
| probing everything | not built for the links: it would send bulk between sites beside the jobs |
| fitting everything to finished jobs | the first job, which may be the largest, would be planned blind |
| probing speed, latency and a neighbour; correcting from jobs | chosen |

The corrections move by one step of normalised least mean squares for each job, so there is no history to keep, and the same
function fits the measured runs in `bench/run model`. Activities are joined by a 3-norm and not by a maximum: under a maximum, a link that
is believed not to bind has no slope, and is never corrected.

**How good it is.** Fitted to two runs on 64 machines, it gives 99 and 173 s for a measured 94 and 181. That is six corrections fitted to six
times, so it shows little. The corrections say more: transfers took 2.7 times, and arithmetic 1.7 times, what the nominal figures give. Before any
correction it expects about half of those machines' true time. **Its choices have not been timed against their alternatives**, and its claim that
64,000 is no slower on 1,000 machines than on 64 is a prediction.

**A wrong first version.** By healthy time alone it chose d = 384 for n = 250,000. But a pause costs by the step
([0161](0161-pauses-and-the-path.md)), so each step now carries an allowance, and from n = 150,000 d is simply 1,024.

**How many workers, among other jobs.** Fewer workers send fewer bytes and wait less. No schedule ends the queue before its work ÷ all
workers, so a job may take that long for using fewer. Playing several policies forward over the queue was the alternative; it was not built,
because the coordinator asks twenty times a second on its loop.
