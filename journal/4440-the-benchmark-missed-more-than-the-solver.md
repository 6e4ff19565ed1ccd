# The benchmark of `--here` missed more than the solver did

**Problem.** [3640](3640-a-solve-in-one-process.md) left three aims missed, one of them without a cause: `dam` 250,000 had not ended after 270 s on 32 cores.
All figures below are from four cores of a machine with a load of 40 to 170, so they are CPU-seconds.

**The 270 s were not the solve's alone.** The benchmark printed nothing until `example --check` had checked x, in long doubles and on one thread.
That takes 11.3 CPU-s at n = 24,000, and so about 1,200 at 250,000. It now checks one share on each core, and prints the solve's time first.

**The 0.11 s at n = 2,000 was a poll.** Python's `wait(timeout)` looks after 0.5, 1, 2 ... 32 and 50 ms, so every solve between 64 and 113 ms took "0.11 s". It now blocks.

**Where the time goes,** by `perf`, with A computed again for each reading:

| CPU-s | 100,000 | 250,000 |
|---|---|---|
| the survey | 33 | 250 |
| the neighbours | 20 | 140 |
| compressing | 80 | 370 |
| the factors | 17 | 25 |
| each pass of the refinement, of which three are usual | 22 | about 135 |
| the steps between the passes | 20 | about 55 |
| all | 240, with 5.4 GB | about 1,250 |

The larger run had 11 GB, gave up its fine copy at 9 GB, and was stopped after 1,280 CPU-s of passes. So its last three figures are scaled from the smaller run. On 32 cores that is 40 s, if memory keeps up.
The generator is 37% of the smaller run. It was also made quicker after 3640.

**Six readings stay.** The neighbours need the columns' scales, which the survey has only at its end. Compressing needs the order, and a pass needs an x.
From a file, the kernel's copy is a quarter of the time at n = 24,000. A mapping would spare it, but each row would then be checked and used at two moments, between which it may change. Not built.

**What 32 cores would wait for.** A trial build ran all tasks in one thread, and gave each loop the longer of its longest task and a 32nd of its work.

| | work | outside all loops | the loops on 32 cores |
|---|---|---|---|
| n = 2,000 | 0.20 | 0.055, mostly the process's start, under `perf` | 0.023 |
| n = 24,000 | 27.9 | 0.40 | 2.6, of which 1.3 compress one strip at a time, and 0.6 are rounds of 5 to 10 tasks |

`farsolve --version` alone takes 14 ms of CPU at best, for 76 libraries. LAPACK's 50 ms are timed inside a process that has started. The benchmark now shows that part apart.

**Fewer strips at once: kept.** Each thread had its own strip, up to 8 GB of pages that are touched for the first time, and in a virtual machine these cost up to 2.7 CPU-s a GB.
The table shows that one strip keeps nine threads busy, so four now share one. At 24,000 the peak fell from 1.46 to 1.13 GB, and the kernel's time from 7.8 to 6.0 s, at the better of two runs each.

**Threads that spin before they sleep: dropped.** A solve at n = 2,000 has 173 loops. With 100 µs of spinning, it had 39% fewer context switches, and took 12% longer, at the median of 30 alternating runs on the loaded cores.
It may gain on quiet ones, which was not measured.
