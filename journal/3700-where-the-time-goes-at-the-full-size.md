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
