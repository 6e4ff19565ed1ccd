# Where the time goes at the end of the round

**The questions, which only separate machines can answer.** What does `dam` of 250,000 wait now, behind 1 Gbit/s and with no cap, and what do its load cases take? [4210](4210-where-the-time-goes-from-coded-tiles.md) has the method, and why it needs all 256 machines.

**Each figure is one run.** The machines are those of [the peak's third run](4460-the-peak-again.md), with AVX-512. Their hosts stole 8 to 10% of the time.

## Behind 1 Gbit/s (8aabc21b)

**The answer came after 716 s, where it took 872 at eb85cb0a.** The acknowledgement followed after 29. A took 74.9 GB, where it took 82.5 with no cap, since the sender has time to polish its tiles. No worker held over 1.43 GB, and the residual was 7e-16.

| seconds | measured | limit | how the limit is counted |
|---|---|---|---|
| upload | 629 | 599 | 74.9 GB at 1 Gbit/s, without any headers. The sender's cores computed for 56% of it |
| last byte to answer | 85, of which the commit 4.5 | about 23 | As in 4210, with 21 GB for compressing in place of 33 |

So **the whole wait is 1.15 times its limit,** and the solve is still over three times this design's.

| phase | machines | began | half | 90% | last | computing | sending | on disk | idle | stolen | one task: median; slowest 1% | the last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| upload, with early parity | 256 | 0 | 620.3 | 626.0 | 628.5 | 4% | 11% | 0% | 77% | 8% | | waited for the line |
| scales | 221 | 636.8 | 637.4 | 638.4 | 642.7 | 16% | 27% | 0% | 44% | 14% | 0.12; 2.35 | 3.3 times as busy |
| largest entries | 210 | 644.8 | 645.5 | 646.0 | 646.5 | 15% | 15% | 0% | 62% | 8% | 0.54; 0.94 | stopped |
| compressing | 245 | 647.8 | 659.7 | 665.5 | 671.9 | 17% | 24% | 0% | 50% | 9% | 10.96; 19.25 | twice as busy |
| moving the fine copy | 239 | 670.9 | 679.1 | 685.2 | 687.7 | 8% | 22% | 0% | 57% | 13% | 4.33; 12.37 | waited for others |
| skeleton rounds | 246 | 671.1 | 673.8 | 675.2 | 678.0 | 13% | 22% | 0% | 54% | 11% | 0.24; 2.56 | stopped |
| the root | 74 | 677.6 | 679.8 | 681.3 | 684.9 | 11% | 26% | 0% | 51% | 12% | 0.00; 0.05 | stopped |
| first near pass | 217 | 688.0 | 689.4 | 689.9 | 690.7 | 31% | 21% | 0% | 38% | 11% | 0.90; 2.19 | stopped |
| triangular solves, one stretch | 24 | 690.8 | 697.3 | 697.5 | 698.8 | 7% | 11% | 0% | 71% | 11% | 0.00; 0.03 | stopped |
| second near pass | 219 | 697.8 | 698.9 | 699.4 | 700.6 | 22% | 21% | 0% | 47% | 10% | 0.73; 2.09 | stopped |
| the gate's pass | 220 | 705.7 | 709.3 | 710.6 | 713.2 | 43% | 16% | 0% | 33% | 8% | 2.73; 5.35 | 1.5 times as busy |
| the rest of the parity | 256 | 633.4 | 737.1 | 737.8 | 739.3 | 9% | 15% | 0% | 66% | 9% | | stopped |

| seconds | e96305c5 | 8aabc21b |
|---|---|---|
| from the queue to the first attempt | 9.7 | 3.1 |
| ordering | 8.1 | 11.2 |
| compressing | 28.6 | 23.2 |
| rounds and root | 10.0 | 10.1 |
| refining | 33.8 | 33.0 |
| one load case, with pauses and no cap | 39 | **45** |
| a hundred | 160 | 161 |
| the solve of `valley-top` 105,000 | not finished | **224** |

All answers passed the check. The load case made one exact pass, and refined for 25 s. But its commit took 12 s, and its start 6 more. We did not trace that; the matrix had lost a worker two minutes before.
`valley-top` took 80 to 134 s at e786603f, raw and without faults. Here its rounds left 41,741 unknowns, a second level took 24 s to remove 6,063 of them, and the root took 70.

## With no cap (c208dcea)

**The answer came after 570 s, where it took 474 at e96305c5.** The upload took 474 s for 78.7 GB, the solve 93, and the acknowledgement 6 more. x passed the check. The cluster still stored the peak's twelve matrices.
Over 251 s of the upload, the sender's cores were in user mode for 58%, in the kernel for 10%, idle for 4%, and stolen for 28%. That is about 4.7 CPU-seconds in user mode for a GB, with the generator, against 3.9 on the earlier run's machine.
So [the sender's gains](4380-crosses-come-in-bundles.md) do not show here. Only turns on one machine could tell its processor from our code.

## On one machine, beside e786603f

[The results](../docs/results.md#on-one-machine) have the runs, with seeds 141 and 142. Behind 1 Gbit/s the answer comes 2.7 times sooner. **Load cases are a sixth slower in every run,** where e96305c5's were as quick as e786603f's on a machine with AVX-512. We did not trace that.

## What stands in the way

| seconds at stake | what | the measurement |
|---|---|---|
| 18 | 15 solves and 13 products in a row, each of which meets a pause | 0.9 and 0.6 s each, with the workers 71 to 79% idle. A solve's task takes under 0.03 s |
| 19 | Compressing has three rounds of fetching, and the last block takes twice the median's time | 87 MB in 8.9 s, for 0.9 s of work. Half the bytes saved only 5 s |
| 9 | The scales wait for one busy holder, and then for those that add them up | Half had finished after 0.6 s, and the last after 7.9 |
| 7 | The tails of three passes | The last machine takes twice the median's time |
| 90 of `valley-top` | Short waves leave a root of a third of the unknowns, and a second level hardly shrinks it | Above |
| 60 of a hundred loads | Each pass brings x to every reader | 47 s in two near passes, and 34 in the exact one |

A byte costs these machines more than the arithmetic on it, and some machine is always stopped. So fewer and smaller steps would gain more than faster kernels.
