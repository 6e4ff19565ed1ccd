# The recoveries of the peak

**Question.** Which of [the peak's](4211-the-peak-at-the-full-size.md) recoveries had no fault behind them? From the twelve jobs' logs:

| what | how often | a fault? |
|---|---|---|
| workers went down, connections were lost, and the role changed hands, during the cut | many | yes |
| one worker went down, for all jobs at once | three times | yes: crashes |
| **the role changed hands, and its old holder lived on** | once, which ended two jobs' epochs | **no** |
| "the reply may have been lost" | three epochs | none that was planned |
| a worker "could not be reached by other workers" | once, and the job went on | none that was planned |

**The role.** Its holder coordinated the first large job, and every job that had lost its coordinator. It had two complex ones when it was deposed, and its successor soon had three.
A pause of 2 s leaves such a worker 1.5 s to get a heartbeat through. That this is why is an inference: its own log was not kept.

From 32 workers on, the holder now gives every large job to a delegate, also after a first loss. A delegate may be silent for 6.25 s, and a change of the role does not touch its job. A job that loses two coordinators without progress still comes back to the holder, where deadly jobs are counted.
A longer timeout was the other option, and would slow every real recovery.

**The lost replies** mean that a live worker's connection to the coordinator broke. All three came while a job ordered with one holder of each strip, so nobody else could be asked. Epochs now keep both holders.
Why the connections broke is **not found**, nor is [2904](2904-needless-recoveries-on-an-overloaded-machine.md). Linux also applies our limit of 8 s to a window that stays shut, which a starved receiver could cause. The next run had no such case.
