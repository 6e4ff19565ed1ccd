# A fault costs no rung

**Problem.** At [the peak](4211-the-peak-at-the-full-size.md), "a skeleton task gave other numbers when it was run again". The ladder went on without rounds, which took far more memory, and the job never ended.

**What the log shows.** The failure came a second after the rounds had closed, which is when each host compares its results with the sealed ones. So twin hosts had different inputs, and the change of coordinator two minutes earlier need not be the cause.

| suspect | |
|---|---|
| a row's runs depend on which rows are packed with it, or on held tiles | No: each lane is summed alone, and a unit test compares the bytes |
| a saved block beside one compressed again | Possible only with one of the next two |
| readers on processors that round differently | Only the holders of tiles must round alike. Not excluded, but all machines had AVX-512 |
| **two codings of one slab** | Likeliest. 17 parts had been sent again during the cut, and the site then came back with the old ones. A late block is compressed by both of its holders, from whichever readers answer, and [the runs come from the coded factors](4021-compressing-from-the-coded-factors.md) |

**The cause is not proven:** the workers' logs were not kept.

| option | |
|---|---|
| a digest of each block, and one version chosen by the coordinator | Hosts fetch blocks the moment they exist, so each would first wait for a round trip |
| the rounds again, on the same blocks | They would differ again |
| **the same rung afresh, with its rounds, once** | chosen for coded matrices. It repeats the compressing, and not the ordering. The outcome is `diverged` |

A raw matrix's blocks cannot differ unless a processor errs, so there the ring takes over the tiles as before.
A lost checkpoint also cost the rounds, since only a job's first attempt had any. Now neither outcome counts as a rung that was climbed, which removed five special cases from the ladder.

## Lost work that was not lost

An audit saw `lost_work_s` of 23.5 with a budget of 15. Two helpers' batches of 14 s had ended and were not yet saved. The next epoch repeated them from their saved iterates in 3.8 s.
Where helpers refine, unsaved batches now count for the time that the next coordinator takes to get as far, and never for more than they had taken. So the figure can still show a broken promise. The audit was not run again.
