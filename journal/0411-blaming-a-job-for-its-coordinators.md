# A job is blamed for four coordinators lost in one phase, or seven in all

**Problem.** A job that ends its coordinator is taken over by the next, and ends that one. Killing each successor on 16 local workers, we got to eight with the job still `running`.

Whoever is killed cannot write it down, so each coordinator enters its process in the job's record as it takes over, in the write that begins its epoch. The hard part is to
let ordinary faults pass. The test was the simulation's usual storms, in which a quarter of the faults aim at the coordinator.

| rule | set aside by chance, in seeds 1 to 500 |
|---|---|
| four in a row; a new checkpoint clears the list; a coordinator that survives the loss of its role strikes itself out | 2 |
| and a coordinator is not counted if its successor restarted too (seed 178 cut all power again and again) | 1 |
| **four in the same phase, or seven in all** (seed 299 really killed four, at different places) | 0 |

The second rule had a hole: a job that kills *all* workers at once looks like a power cut, and would never have been set aside. Such losses now count, for less.
Raising the plain limit instead would have given every deadly job more workers.

Zero in 500 was luck. When other changes reshuffled the seeds, one of 1,000 killed four coordinators in ten seconds, all "in the same phase". Three of them had not yet saved
the record, so the phase was their predecessor's. Those now count as lost while taking over. Of 4,000 seeds, 7 then reached three in one phase and none four, and one cut all power seven times. So it takes ten outages,
which is more than a storm has faults.

Retries back off from a minute to an hour. Where nothing restarts the workers, even that takes them all in the end, so there is no second retry while five of the
job's victims are down. The first is always made, or machines that died by chance would hold an innocent job for good.

**Not solved.** A job that reaches a new checkpoint under each coordinator that it kills looks exactly like a minority crashing one by one, which promise 4 covers.
