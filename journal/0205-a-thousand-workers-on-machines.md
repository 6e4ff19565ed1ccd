# A thousand workers on 256 machines

**Problem.** The design must hold at 1,000 workers. We could pay for about 20 minutes of 1,000 machines, of which starting them takes 11, and we
expected the two jobs to need 15 more.

**Options.**

| plan | what happened |
|---|---|
| 1,000 machines | not tried: by that sum it would have ended during the first job |
| 752 machines, a third of them with two workers | they could not be had |
| 500 machines with two workers each | nor could they |
| **256 machines with three or four each** | started in 9 minutes; [the figures](1728-past-runs-from-16-to-1000-workers.md#a-thousand-workers-on-256-machines) |

So membership, etcd, uploads, the tournament and recovery have met 1,000 workers with real delays and TLS. A network of 1,000 machines, whose first packet to a new
peer can take seconds, has been met only [in the simulation](0202-a-thousand-workers.md). Each machine's first worker was given a little more memory than its others, so that the
scheduler, which prefers those with the most, picked 128 workers on 128 different cores.

**The miss.** Left to the scheduler, n = 64,000 took 81.3 s, against 57.4 to 64.6 s on 64 of the same machines: 1.35 times the median, where 1.1 was the aim. Against the 100.6 s that
we had on record from other machines it would have passed, at 0.81. Only the comparison on the same machines means anything.

| workers | d | row groups | load | factor | refine | solve |
|---|---|---|---|---|---|---|
| 64 of 64 (the median run) | 512 | 8 | 4.1 | 51.9 | 3.4 | 60.0 |
| 64 of 64 | 768 | 8 | 4.9 | 60.2 | 4.0 | 69.9 |
| 128 of 1,000 | 768 | 12 | 6.4 | 65.2 | 4.7 | 81.3 |
| 999 of 1,000, with a kill | 256 | 32 | 7.8 | 114.6 | 27.3 | 156.0 |

The last 20 steps on 128 workers had 2% of the arithmetic, and still took half a second each. So this size is bound by the path of a step, which a wider panel and more
row groups both lengthen; the width alone costs 10 s. The cost model expects more workers to help here, and so does the one that is fitted to our runs, which had none on
between 64 and 256 machines. The likely remedy is a step's cost that grows faster with d and with the row groups. We did not change it: these are single runs, and there was
no second chance to measure a change, which would also move the full-size jobs' choice of d.

**Wrong guesses.**
- That the jobs would need 15 minutes. From the workers' start to the second check took eight, so 1,000 machines might just have fitted, had they been there.
- That the upload would again drown the voters, as it had with half the order. No command was repeated. We do not know whether the quicker machines or a later change did that.
- That the factorisation would be what suffers on 999 workers. It took 2.2 times as long as on 64, but refinement took 8 times as long.
