# Lost parts come back within the epoch

**Problem.** A crash that took an only copy along ended the epoch. Three parts cost 14 s on 256 machines, and 91 cost 25: two roll calls that each waited for paused workers, and inventories of 31,250 parts, while nothing else went on.

| option | |
|---|---|
| the coordinator repeats failed strips and passes once the parts are back | A pass begins again whole, and hundreds of stand-ins ask every worker for parts that nobody has |
| news of moved parts in every poll | Polls are over a second apart, and every kind of pass would need code for it |
| **a stand-in's read waits** | Passes and strips already turn to a stand-in for a part without a reader. Its source now asks the coordinator's worker where the part is, and that call waits |

The coordinator asks the senders at once, and has one waiting call at each worker, which returns when a wanted part is on its disk. A worker that is lost during the ordering no longer ends the epoch either.
The epoch still ends if over 512 parts are lost, if none comes for 15 s, or if over four turn up on one worker outside it, as after a restart.

| machines | the crash came | parts | back after | |
|---|---|---|---|---|
| 64 | while compressing | 81 | 12.6 s | 1.3 GB from the one core that had made them |
| 256 | at the root | 23 | 26 s, in a new epoch | **our mistake:** a sender whose home is down gives the part to any worker, and one went to a worker beside a voter, which the job had released. Any holder outside the epoch then ended it |
| 256, with that mended | while ordering | 17 | 9.0 s | the ordering ended and compressing began meanwhile |

We do not know why 17 parts took 9 s. The sender must open the upload again, find its home dead, and meets paused workers.

**A hang found on the way,** by the simulation. A request to make a strip could be lost with its connection while the worker lived on. Its twin then waited for ever to copy the strip. Now the twin is told to make it.
