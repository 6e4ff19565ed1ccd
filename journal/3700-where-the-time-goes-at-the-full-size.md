# Where the time goes at the full size

**The question, which only separate machines can answer.** On 256 one-core machines, with pauses and a crash, how long is each phase's tail, and what do the machines do before it? On one machine the workers share cores, a page cache and a disk, so neither shows.
It takes all 256 and one sender: raw, the matrix and its parity need 2 TB of disk.

## Method

256 virtual machines with one AMD EPYC core (AVX-512) and 4 GiB, in four sites 25 to 40 ms apart, with no caps. One sender of eight cores generates `dam` of 250,000. Every worker stops for 2 s in every 30, and one is killed during the solve. **Each table is one run.** All machines then measured the residual without the service.

```sh needs=machines
bench/machines --folder DIR --sender HOST record RECORDS &      # on every machine
bench/machines --folder DIR --sender HOST day --burst 250000 --seed 10 --sent-from one-host
farsolve --json status day10-1 > status.json; farsolve timeline day10-1 --workers 1000 -o trace.json
bench/machines --folder DIR where ALL_RECORDS status.json trace.json
```

The times of a phase come from every worker's timeline, and those of the upload from its disk. The shares are Linux's counters on the machines that took part, from the phase's start until 90% had finished.
*Computing* is the worker in user mode. *Sending* is the kernel and the network's tunnel, and takes 9 to 10% even in the quietest phases. *Stolen* went to the host.
The reason for the last machine is the first that the counters show in the tail: stopped, stolen from, slower on a fixed loop, or busier than the median. "Waited" is none of these.

## Raw, before this work (be48b26e with the longer timeline)

**The answer came after 936 s, and the acknowledgement after 942.** The residual was 7e-17, componentwise.

| | measured | limit | how the limit is counted |
|---|---|---|---|
| upload | 835 | 505 raw; 86 coded | 500 GB at 990 MB/s, the most that such a sender has moved; 85 GB at 10.9 bits |
| last byte to answer | 100 | 9.4 | two readings of A from memory, the chains of the rounds and the root, and one pass, with no pause and no message |

Seconds from the first byte:

| phase | machines | began | half | 90% | last | computing | sending | on disk | idle | stolen | one task: median; slowest 1% | the last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| upload | 248 | 0 | 824.8 | 828.1 | 830.6 | 1% | 13% | 0% | 78% | 7% | | stopped |
| scales | 247 | 837.6 | 837.7 | 838.3 | 839.8 | 5% | 22% | 0% | 62% | 11% | 0.04; 0.82 | stopped |
| largest entries | 247 | 840.4 | 842.7 | 843.0 | 844.2 | 18% | 25% | 1% | 49% | 7% | 0.14; 1.36 | stopped |
| compressing | 186 | 847.8 | 857.6 | 862.6 | 867.0 | 15% | 21% | 0% | 54% | 10% | 9.33; 17.04 | waited for readers |
| skeleton rounds | 186 | 867.2 | 870.1 | 875.0 | 880.9 | 11% | 18% | 0% | 62% | 9% | 0.21; 2.39 | stolen from, and 1.6 times as busy |
| moving the fine copy | 168 | 873.5 | 881.2 | 886.2 | 887.3 | 5% | 30% | 0% | 53% | 12% | 7.57; 13.69 | waited for strips |
| the root | 18 | 878.6 | 879.7 | 880.3 | 880.5 | 11% | 34% | 0% | 41% | 14% | 0.03; 0.15 | waited for panels |
| first pass | 247 | 892.3 | 895.0 | 895.5 | 896.3 | 14% | 21% | 0% | 57% | 7% | 0.10; 1.51 | stolen from |
| triangular solves, one stretch | 20 | 897.1 | 904.9 | 904.9 | 904.9 | 3% | 10% | 0% | 83% | 4% | 0.00; 0.03 | waited for the chain |
| products with the fine copy, one stretch | 95 | 906.9 | 920.1 | 920.3 | 921.9 | 4% | 9% | 0% | 83% | 4% | 0.10; 0.38 | stopped |
| second pass | 247 | 920.4 | 923.1 | 923.6 | 924.5 | 16% | 20% | 0% | 56% | 7% | 0.07; 1.66 | waited |
| the gate's pass | 247 | 927.9 | 930.5 | 930.8 | 931.7 | 17% | 19% | 0% | 55% | 9% | 0.07; 1.66 | waited |

The disks ended with two copies, 1,001 GB, and no parity for A: the job had ended, and a cache of that size would not keep it.

**What it says.**

- The upload is 89%, and has no tail. Its workers idle for 78% of it. The sender moved 607 MB/s with 55% of its cores idle and 14% stolen, so the network is the limit, and only fewer bytes help.
- In the solve the workers compute for 6% of the time, and idle for 70%. So it is coordination, and not work or disks.
- Refining is half of the solve: 51.5 s, with 28.3 in 22 triangular solves, 16.6 in 20 products with the fine copy, and 12.2 in three passes, some side by side. A triangular solve takes 1.3 s, of which a worker's typical task is under 0.01: they are chains of round trips.
- Wherever a phase waits for all, its last machine was stopped, and the tail is 1.2 to 2 s: one pause. Between the commit and the order there are three such waits, and 3.6 s in which only the coordinator works.

## Coded

**The next question for separate machines.** Does a coded matrix of this size fit the workers' 4 GiB, and where does its time go once the network is not the limit? It takes the same 256 machines, so that the tables compare.

### The first coded run (0ba7e3d2)

These machines were of a slower kind, Zen 3 without AVX-512, so the solve cannot be set against the raw one's second for second.
**The answer came after 669 s, and the acknowledgement after 748.** A took 85.0 GB, or 10.9 bits an entry, and 364 GB with its copy and parity. No worker held more than 0.97 GB of memory. The residual was 8e-17.

| phase | machines | began | half | 90% | last | computing | sending | on disk | idle | stolen | one task: median; slowest 1% | the last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| upload | 164 | 0 | 435.6 | 498.1 | 505.6 | 3% | 11% | 0% | 84% | 2% | | waited for the sender |
| scales | 247 | 509.8 | 514.8 | 520.2 | 525.5 | 28% | 16% | 0% | 50% | 6% | 4.93; 13.92 | 2.2 times as busy |
| largest entries | 163 | 526.2 | 530.6 | 532.6 | 534.3 | 48% | 13% | 0% | 34% | 5% | 4.24; 7.97 | 1.7 times slower |
| compressing | 213 | 536.9 | 558.0 | 565.4 | 571.3 | 26% | 17% | 0% | 51% | 5% | 20.44; 32.18 | waited for readers |
| skeleton rounds | 213 | 571.1 | 574.9 | 581.0 | 585.4 | 11% | 19% | 0% | 64% | 5% | 0.26; 2.58 | waited |
| the root | 22 | 585.2 | 587.2 | 588.3 | 589.1 | 10% | 26% | 0% | 57% | 6% | 0.02; 0.32 | waited for panels |
| first pass | 163 | 598.2 | 604.2 | 608.5 | 613.1 | 41% | 12% | 0% | 44% | 3% | 5.43; 12.82 | waited |
| second pass | 163 | 635.0 | 640.1 | 643.6 | 646.4 | 41% | 11% | 0% | 44% | 3% | 4.71; 10.08 | stopped, and 1.7 times slower |
| the gate's pass | 163 | 653.7 | 659.3 | 661.6 | 665.6 | 44% | 12% | 0% | 40% | 4% | 5.23; 11.52 | 1.7 times slower |
| parity | 256 | 505.6 | 735.5 | 736.0 | 737.6 | 13% | 16% | 0% | 66% | 5% | | stopped |

It showed four things that one machine had not.

- **The sender polished while its cores were the limit.** They were 91% busy, at 7.4 CPU-s for a GB, of which the generator took about one. A strip needs over 4 s to reach its home even on an idle line, and the rule took that for a slow line ([3711](3711-the-backlog-chooses-the-effort.md)).
- **The scales that were found on arrival did not serve,** so every strip was decoded for them again: 16 s.
- **A strip was decoded for nearly every request** of the compressors, and not once a round.
- **A pass now costs decoding,** 11 to 15 s against 4, and its tail is the slower machines with the most strips. The solve, 162 s, was slower than the raw one.

### On the team, with those mended

**The questions.** Do the four mends hold at this size, and what is the wait behind an office's line of 1 Gbit/s? What does a load case take? Both need the same 256 machines.

Both jobs ran at eb85cb0a, one after the other, on machines of the slower kind. Both answers passed the check, with residuals of 6e-17 and 4e-16.

| seconds | last byte | answer | acknowledgement | the limit of the answer | how the limit is counted |
|---|---|---|---|---|---|
| no cap | 334 | **459** | 531 | 291 | The sender's 2,004 CPU-s in user mode over eight cores are 251, and the solve's floor is 40 |
| 1 Gbit/s and 20 ms | 703 | **872** | 942 | 685 | 80.6 GB at 125 MB/s are 645, and the same 40 |

The solve's floor is today's six decodings of A at 1.7 s for a GB on 248 cores, 21 s, and an estimated 19 s of chains in the rounds, the root and 14 triangular solves. A design that reads A twice has a floor near 10 s.
So both waits are within twice their limits, and **the solve by itself is three to four times its floor.**

No cap. A took 83.7 GB, and 380 GB with its copy and parity:

| phase | machines | began | half | 90% | last | computing | sending | on disk | idle | stolen | one task: median; slowest 1% | the last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| upload | 246 | 0 | 283.8 | 322.6 | 333.6 | 3% | 10% | 0% | 83% | 3% | | waited for the sender, which was 88% busy |
| scales | 247 | 335.4 | 335.4 | 335.5 | 337.6 | 7% | 24% | 0% | 65% | 4% | 0.04; 0.33 | 3.6 times as busy |
| largest entries | 244 | 340.4 | 343.6 | 345.0 | 348.3 | 45% | 14% | 0% | 36% | 4% | 3.13; 6.08 | 1.4 times as busy |
| compressing | 244 | 350.8 | 367.8 | 371.4 | 377.8 | 30% | 20% | 0% | 44% | 6% | 16.47; 22.89 | waited for readers |
| skeleton rounds | 246 | 377.3 | 380.9 | 388.3 | 392.7 | 9% | 16% | 0% | 69% | 5% | 0.26; 2.44 | waited |
| the root | 22 | 392.9 | 394.8 | 395.4 | 395.6 | 11% | 20% | 0% | 65% | 4% | 0.02; 0.34 | waited for panels |
| first triangular solves | 30 | 395.4 | 403.6 | 403.8 | 404.9 | 8% | 20% | 0% | 65% | 7% | 0.00; 0.14 | stopped |
| first pass | 245 | 404.2 | 408.4 | 410.5 | 414.0 | 46% | 14% | 0% | 36% | 4% | 4.13; 8.18 | 1.7 times as busy |
| second pass | 244 | 433.0 | 436.4 | 438.5 | 441.3 | 43% | 12% | 0% | 40% | 5% | 3.30; 6.83 | 1.8 times as busy |
| the gate's pass | 245 | 445.1 | 448.7 | 451.0 | 454.6 | 41% | 12% | 0% | 43% | 5% | 3.46; 6.92 | 1.9 times as busy |
| parity | 256 | 333.6 | 520.9 | 521.4 | 522.8 | 14% | 19% | 0% | 61% | 6% | | stopped |

1 Gbit/s. The sender polished some slabs, and A took 80.6 GB:

| phase | machines | began | half | 90% | last | computing | sending | on disk | idle | stolen | one task: median; slowest 1% | the last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| upload | 166 | 0 | 629.1 | 683.3 | 692.4 | 3% | 10% | 0% | 84% | 3% | | waited for the line |
| scales | 166 | 708.1 | 715.5 | 719.7 | 724.0 | 42% | 15% | 0% | 37% | 6% | 7.22; 13.81 | 1.7 times as busy |
| largest entries | 166 | 724.3 | 729.2 | 730.8 | 733.5 | 47% | 14% | 0% | 34% | 5% | 4.80; 8.86 | stopped |
| compressing | 163 | 737.8 | 761.8 | 769.6 | 775.0 | 39% | 18% | 0% | 38% | 6% | 23.43; 34.09 | waited for readers |
| skeleton rounds | 163 | 775.2 | 778.9 | 784.5 | 788.0 | 14% | 17% | 0% | 64% | 5% | 0.25; 1.73 | waited |
| the root | 24 | 788.0 | 791.4 | 793.5 | 794.6 | 11% | 39% | 0% | 40% | 10% | 0.08; 0.79 | waited for panels |
| first pass | 166 | 802.3 | 808.4 | 810.5 | 815.0 | 51% | 14% | 0% | 31% | 4% | 5.95; 10.28 | 2.0 times as busy |
| second pass | 166 | 840.4 | 844.9 | 847.0 | 848.5 | 52% | 12% | 0% | 33% | 4% | 4.48; 7.73 | 1.7 times as busy |
| the gate's pass | 166 | 858.0 | 862.9 | 864.9 | 869.2 | 50% | 12% | 0% | 34% | 4% | 4.83; 8.63 | 1.9 times as busy |
| parity | 256 | 702.9 | 924.7 | 925.3 | 926.4 | 14% | 16% | 0% | 65% | 5% | | stopped |

**Load cases got slower.** On the second matrix, with pauses and behind the same line, one took 51 s and a hundred took 292. Raw, at 83c2049e, they had taken 18 and 88.
The one spent 7 s before its acknowledgement, 22 in three passes, 11 in triangular solves and 7 in products with the fine copy. Of the hundred, a late batch spent about 200 s on its three passes, while one sampled worker computed for 90 s in four stretches: 53, 17, 15 and 5.

## What stands in the way

| seconds at stake | what | the measurement |
|---|---|---|
| about 200 for a hundred loads | The batches' passes. Why they wait so long is not known | above |
| 25 to 36 | Compressing decodes A in two rounds, and fetches 130 MB for each block. The sender's strips do not serve as blocks ([3770](3770-the-senders-strips-are-not-the-solvers-blocks.md)) | the median block fetches for 14 s, and works for 1 |
| 28 to 33 | Three passes, each of which ends when its slowest machine does. Twins do not share a strip | the last machine takes twice the median's time |
| 21 to 28 | Triangular solves, the first of which waits 8 s for its factors ([3792](3792-what-the-triangular-solves-wait-for.md)) | over 80% idle in the later ones |
| about 25 | The team's size has a cliff: 246 workers for one `dam`, and 166 for the next. By reading, its model rounds the strips of a worker up, so a few more than two each count as three | the two tables |
| 14 | Behind the capped line, the scales that were found on arrival did not serve. The cause is not known; a slab that comes by way of another worker would do it | the second table |
| 8 to 9 | The largest entries take a decoding after the commit | both tables |
| 70 after the answer | Parity begins only then | 54 to 58% idle meanwhile |
| none, but others' share of the line | With 400 requests in flight, TCP sent 145 GB to deliver 81. The cap dropped the rest, and the line stayed full | the sender's counters |

## On one machine, beside e786603f

`dam` of 48,000 on 16 pinned workers of a quiet machine with 32 EPYC cores, data in memory, 10 Gbit/s between the sites. The two commits took turns, with no warm-up. Every x was checked.

```sh needs=time
bench/run answer -n 48000 --example dam --mbit 10000 --pin --scratch /dev/shm --repeats 1 --seed 78 --load-cases 1
bench/run answer -n 48000 --example dam --mbit 10000 --pin --scratch /dev/shm --repeats 1 --seed 79 --client-mbit 1000 --only-answer
```

| seconds | e786603f, raw | eb85cb0a, coded |
|---|---|---|
| 1 Gbit/s: the answer | 161.7, 160.4, 161.9 | **67.7, 66.1, 67.7** |
| its upload | 148.8, 149.0, 148.8 | 43.1, 43.0, 43.0 |
| no cap: the answer | **26.4, 18.2, 17.5** | 37.4, 36.1, 36.4 |
| its upload | 11.9, 6.2, 6.1 | 14.7, 13.5, 13.9 |
| its solve | 13.5, 11.3, 10.8 | 22.0, 21.9, 21.8 |
| the acknowledgement | 53.3, 34.2, 32.8 | 40.9, 39.1, 39.2 |
| one load case | 4.4, 4.3, 4.1 | 8.9, 8.5, 9.2 |

**With no cap, coding doubles the wait.** That line carries 3 GB/s, and the raw matrix is in the workers' memory, so decoding is pure cost. The two break even near 5 Gbit/s (calculated).
`auto` chooses the form before it knows the line ([3711](3711-the-backlog-chooses-the-effort.md)), and that is the flaw: it needs a short probe of the line, and the solve's decoding in its sum.
