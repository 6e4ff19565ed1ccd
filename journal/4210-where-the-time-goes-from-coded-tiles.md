# Where the time goes from coded tiles

**The questions, which only separate machines can answer.** [3700](3700-where-the-time-goes-at-the-full-size.md) left a solve of 125 s after the last byte. With the survey on arrival, products from the tiles' factors and a root whose steps overlap, what is left of it, and what do load cases take?
Do those fit a worker's 4 GiB? Each needs all 256 machines, since a strip's size and the number of pauses that a phase meets cannot be scaled down together.

The method is that of 3700: `dam` of 250,000 from one sender of eight cores, with no cap, pauses and a crash. **Each figure is one run, and each run had other machines.** Both sets had AVX-512, and their hosts stole 7 to 15% of the time, where 3700's stole 3 to 6%.

## The first run (5664b7c5) was slower

The answer came after 462 s, and **the solve took 143 s.** The acknowledgement came 304 s later. One load case took 51 s, and a hundred 244. Those answers passed the check.
`valley-top` of 105,000 then spent 155 s in compressing, and had done 13 of its root's 64 steps when we gave the machines back, 220 s after its last byte. None of this had shown on one machine.

| seconds | what the counters showed | the cause | what was done |
|---|---|---|---|
| 200 of the acknowledgement | All but three machines had sent their parity after 100 s. One then sent 434 MB at 2 MB/s | Each holder had to send its own share, and this one answered pings | A holder's twin helps from the other end, once the holder is a quarter later than half of them |
| 12 | After the exact pass nobody computed, and the coordinator sent 500 MB | It saved the refinement's vectors, with parity, and waited for that | Large replies are saved after up to 90 s of work, and not 15. That is 15% of what a fault may cost |
| 12 of compressing, and probably most of `valley-top`'s 155 | Half of the workers idled. Two machines had a third to a half of their time stolen | A reader was late only after three times the mean and 15 s | [Its twin is asked sooner](4021-compressing-from-the-coded-factors.md) |
| 7 | A second exact pass | Not traced | [A tighter rule for near passes](4000-one-exact-pass.md) |
| 70 of the hundred | Their first pass took 100 s, and the others 25 to 30 | Each of 50 helpers added the verdict's nine columns to its two | [They no longer do](4060-a-hundred-load-cases-decode-once.md) |

**A wrong guess:** 500 MB is 220 times x, so we first blamed the broadcast. It is also 120 MB of replies with their parity.
The team was also sized anew. Its model had rounded a worker's strips up, which gave 246 workers for 490 strips and 166 for 498. With the mean share, both get 222.

## With those mended (e96305c5)

**The answer came after 474 s, the solve took 93, and the acknowledgement followed after 34.** A took 82.5 GB. No worker held over 1.5 GB of memory, and the residual was 7e-16.

| seconds | measured | limit | how the limit is counted |
|---|---|---|---|
| upload | 373 | 246 | The sender's eight cores were in user mode for 65% of it. Its host stole 13%, and the network took 11% |
| last byte to answer | 99, of which the commit 6.6 | about 25 | 33 GB for compressing and 20 for the fine copy at 50 MB/s a worker, 5 s each way; one decoding, 3; the chains of the rounds and the root, 4; 13 steps of 0.4 s; and 3 to start and end |

So the whole wait is 1.7 times its limit, and **the solve is four times this design's.** The aim of 25 s is that limit itself.

| phase | machines | began | half | 90% | last | computing | sending | on disk | idle | stolen | one task: median; slowest 1% | the last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| upload, with early parity | 256 | 0 | 370.7 | 374.4 | 378.2 | 7% | 15% | 0% | 71% | 7% | | waited for the sender |
| scales | 221 | 389.0 | 389.2 | 390.1 | 392.1 | 16% | 32% | 0% | 39% | 13% | 0.12; 2.26 | stopped |
| largest entries | 217 | 392.4 | 393.1 | 393.9 | 395.0 | 13% | 14% | 0% | 66% | 7% | 0.62; 2.51 | stopped |
| compressing | 219 | 397.2 | 411.9 | 421.7 | 426.6 | 15% | 28% | 0% | 47% | 10% | 12.64; 25.13 | twice as busy |
| moving the fine copy | 198 | 425.5 | 436.4 | 439.7 | 440.5 | 10% | 24% | 0% | 53% | 13% | 5.80; 9.83 | stolen from |
| skeleton rounds | 218 | 425.8 | 428.9 | 430.2 | 431.7 | 14% | 23% | 0% | 52% | 11% | 0.28; 2.39 | stopped |
| the root | 75 | 431.5 | 434.1 | 435.5 | 436.7 | 11% | 25% | 0% | 52% | 12% | 0.00; 0.05 | waited for bands |
| first near pass | 219 | 445.0 | 446.5 | 447.3 | 448.2 | 30% | 19% | 0% | 44% | 7% | 0.98; 2.61 | twice as busy |
| triangular solves, one stretch | 20 | 448.2 | 453.8 | 453.8 | 453.8 | 6% | 10% | 0% | 78% | 6% | 0.00; 0.03 | waited for the chain |
| second near pass | 220 | 454.5 | 456.0 | 456.8 | 458.7 | 30% | 18% | 0% | 45% | 8% | 0.93; 2.93 | 2.7 times as busy |
| the gate's pass | 220 | 461.8 | 465.7 | 466.9 | 468.6 | 44% | 17% | 0% | 31% | 8% | 3.11; 5.63 | 1.8 times as busy |
| the rest of the parity | 256 | 379.1 | 498.8 | 500.6 | 502.9 | 9% | 17% | 0% | 66% | 8% | | stopped |

| seconds | eb85cb0a, without AVX-512 | 5664b7c5 | e96305c5 |
|---|---|---|---|
| from the queue to the first attempt | about 2 | 7.2 | 9.7 |
| ordering | 15 | 9.5 | 8.1 |
| compressing | 26 | 35.8 | 28.6 |
| rounds and root | 19.5 | 15.7 | 10.0 |
| refining | 60 | 74.2 | 33.8 |
| from the answer to the acknowledgement | 72 | 304 | 34 |
| one load case, with pauses | 51, behind 1 Gbit/s | 51 | 39 |
| a hundred | 292, likewise | 244 | 160 |

All answers passed the check. The one load case took two exact passes, and so did some batches of the hundred.

The same machines then played [the peak](4211-the-peak-at-the-full-size.md), which went far worse.

## What stands in the way

| seconds at stake | what | the measurement |
|---|---|---|
| 130 of the upload | The sender's cores, which also generate A. With early parity it took 379 s, and without 317, on other machines: whether parity slows it is not known | 11% idle, against 7% |
| 20 | Compressing fetches 131 MB for a block, mostly for the fine copy. The coded factors saved decoding, and no bytes | The median block fetches for 9.2 s and works for 1.2; the last takes twice as long |
| 17 | 26 solves and products in a row, each of which meets a pause or a slow holder | 0.8 and 0.9 s each, with the workers 78% idle |
| 8 | The start, which got slower. About 6 s pass between leaving the queue and the roll call. Probably the epoch gave up its haste, as it does if a part shows no holder | The job's log. In the first run it was 4 s, and the coordinator counted one such case |
| 4 | The commit, whose inventory now meets early parity on every worker | 6.6 s, against 2.3 in the first run |
| 8 | The tails of three passes | The last machine takes two to three times the median's time |
| 6 | Scales and largest entries are still a round each, and each waits for a stopped worker. Then the coordinator alone orders for 2.2 s | The table |
| 80 of a hundred loads | Each pass brings 200 MB of x to every reader | 19 s for a near pass, and 23 to 28 for an exact one |

## On one machine, beside e786603f

`dam` of 48,000 on 16 pinned workers of a quiet machine with 32 EPYC cores, by the commands of 3700 with seeds 91 and 92. The two commits took turns, and every x was checked. The host made ours wait 36, 123 and 9 s for its cores, and the older ones 6, 15 and 3.

| seconds | e786603f | e96305c5 |
|---|---|---|
| 1 Gbit/s: the answer | 161.0, 161.3, 161.0 | **61.6, 60.9, 60.8** |
| its upload | 149.0, 149.0, 149.0 | 44.1, 44.6, 43.1 |
| its solve | 11.4, 11.7, 11.4 | 16.8, 15.7, 16.9 |
| no cap: the answer | **24.5, 17.6, 18.5** | 24.4, 27.6, 21.8 |
| its upload | 11.4, 6.1, 6.4 | 10.0, 12.1, 9.2 |
| until its factoring | 4.9, 5.0, 4.6 | 7.1, 6.6, 5.8 |
| its factoring | 3.5, 2.6, 2.5 | 1.9, 2.5, 1.8 |

With no cap the wait was 36 s at eb85cb0a, so [measuring the line](4080-the-line-is-measured-beside-the-order.md) has closed most of that gap. Its errors are e786603f's and its load cases as quick, so we take it that A went raw.
The quietest run is still 3 to 4 s behind. Most of that is in the upload, where the probe and the search for an order come first.
