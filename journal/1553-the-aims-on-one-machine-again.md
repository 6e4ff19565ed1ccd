# The aims on one machine, again

**Question.** What did the work on load cases, small jobs and links gain over 35cd599? [The results](../docs/results.md) set each aim beside its figure, and [1390](1390-the-aims-on-one-machine.md) has those that they replace.

## `dam` of 48,000

A script called the functions of `bench/run answer`, so that both versions shared each matrix. numpy found componentwise errors up to 1.2e-15.

| seconds, seeds 15531 to 15533 | 35cd599 | 38fbad62 |
|---|---|---|
| load | 5.79, 5.37, 5.17 | 4.80, 4.84, 4.80 |
| factor | 5.06, 4.91, 4.76 | 3.15, 2.55, 3.06 |
| refine | 4.61, 4.23, 3.89 | 4.01, 3.99, 4.25 |
| exact passes | 6 | 3 |
| the workers' CPU, with the upload | 295, 280, 269 | 191, 181, 186 |
| the solve of one load case | 4.3, 4.1, 4.0 | 3.6, 3.6, 3.8 |
| of a hundred | 35.2, 32.4, 31.6 | 17.5, 16.7, 21.3 |

Half of the old solve is 7.4 s, and loading and refining alone take 8.8. Half the passes have hardly shortened the refinement. A hundred load cases, which had become 1.4 times as slow, now take 0.56 times.

## The crowd

A script called the functions of `bench/run crowd` with seeds 15541 to 15543. It added the users side by side, and killed the coordinator in a second rush on the same cluster.

| | 35cd599 | a962434d | the coordinator dies |
|---|---|---|---|
| jobs | 48, 48, 47 | 294, 316, 228 | 175, 242, 220 |
| median, s | 12.1, 13.2, 9.6 | 2.3, 2.2, 3.2 | 3.1, 2.6, 3.0 |
| slowest, s | 25.0, 25.3, 26.5 | 10.6, 7.2, 11.6 | 15.7, 10.4, 8.9 |
| commits a job | 81, 75, 80 | 15, 15, 16 | |
| the workers' CPU-seconds a job | 0.94, 0.91, 0.93 | 0.32, 0.28, 0.35 | |
| the voters' | 1.35, 1.37, 1.38 | 0.24, 0.21, 0.27 | |

The slowest job of every rush was a load case. The workers used about a quarter of their cores, and 40 clients reach 1,200 a minute only at a mean of 2 s. More clients were not tried.
Connections are the sites' kernels' `ActiveOpens`, with etcd's. A second tiny job opened 118, 61 and 62 before, and 4, 109 and 106 now.

## What failed

`bench/run computed -n 250000 --pin --mbit 10000 --alone` did not end within the 140 s that we gave it, in three runs of three at a962434d.
That time included the cluster's start and the check, and what we kept of the output does not say how far the job had come. There is no figure, and a hang is not ruled out.
At 64,000 a model took 92.5 CPU-seconds, with 3 passes and an error of 6.4e-15. By n² that is 1,400 at 250,000, or 88 s of 16 cores before the check, so our limit may just have been too short.

Our time limits also cut off hmat-oss at 64,000, and the flapping site, which was the last of six clusters in 105 s.
Not run: hmat-oss at 250,000, a chain of fifty patches, and 4 workers of eight cores against 32 of one.
