# The peak at the full size: no answer in twenty minutes

**The question, which only separate machines can answer.** What does the slowest job of [the office day's](4103-the-office-day.md) peak wait, with six lines and twelve jobs of their real sizes? Scaled down on one machine, all twelve were answered within their aim.

**Method.** One run at e96305c5, on the 256 machines of [4210](4210-where-the-time-goes-from-coded-tiles.md), with a machine of eight cores for each office and a cap on it. Every worker paused, and the benchmark crashed workers and restarted a sender.
The first office's line was dead from second 300 to 360, and a site was cut off from 480 to 540. One machine stopped answering at about 600, which was not planned. The hosts stole 12 to 13% on average, and 44 to 55% from some.

```sh needs=machines
bench/machines --folder DIR --sender LEAD --sender OFFICE1 day --office peak -n 250000 --length-s 720 --seed 20     # six offices
```

## It failed

**After 1,180 s no job had its answer, and we gave the machines back.** So the aim of 30 minutes is not shown, ten jobs had already missed ten minutes, and no x was checked. No job had failed or lost its id.

The uploads did their part: eleven of twelve had ended. The solves did not. Seconds:

| n | arrived | upload | GB sent | ordering | compressing | at the end |
|---|---|---|---|---|---|---|
| 250,000 | 1 | ended by 1,160 | 77.8 | | | queued for memory |
| 105,000 complex | 33 | 325 | 36.0 | 80 | 294 | factoring, without rounds |
| 105,000 complex | 61 | 281 | 37.9 | 54 | 103 | **three attempts given up; waiting for its parity** |
| 60,000 complex | 122 | 280 | 15.7 | 34 | 181 | refining |
| 105,000 complex | 181 | 507 | 40.3 | | | ordering |
| 60,000 complex | 242 | 491 | 14.0 | | | ordering |
| 150,000 | 301 | 488 | 32.0 | 255 | | compressing |
| 80,000 | 421 | 251 | 11.2 | 99 | 61 | its second attempt |
| 105,000 complex | 481 | 603 | 35.4 | | | ordering |
| 120,000 | 540 | 230 | 23.0 | 286 | 24 | refining |
| 105,000 complex | 601 | 97% | | | | uploading |
| 60,000 complex | 722 | 296 | 14.4 | 105 | | compressing |

The ordering's figure is of the one epoch that finished it. Alone, it takes 7 to 9 s.

## What the logs and counters show

The workers idled for 50% of seconds 330 to 480, and for 43% of seconds 700 to 1,100. But in the first stretch eleven idled for under 15%, and every job has some of those on its team.

| finding | the measurement | state |
|---|---|---|
| **The scales wait for the busiest holder.** Its twin was asked only if it fell silent. And by reading, a solve waited behind that holder's survey on arrival, which yields to all else | In one job, half of the workers had their scales within a second, and the last after 71 s. The first job ordered for 135 s before any fault struck it | A solve now waits 2 s for such a survey and then makes its own, and the twin is asked after 3 s. **That has not run at this size, and has no test of its own** |
| **Slow orderings meet faults, and begin again.** A lost connection to one worker can end that epoch | Eight epochs ended so, or for lost parts. The first three jobs had six to nine recoveries each | open |
| **Jobs pile up, and then outgrow the memory.** Nine ran at once. An attempt that is short of memory because of its neighbours moves down the ladder, as if the matrix were to blame | The median worker's machine used 2.2 GB, and the fullest 3.5 of 4. Three attempts were given up for memory, and the kernel killed one process | open |
| **A skeleton task gave other numbers when it was run again,** after a change of coordinator. Probably a slab had been sent again in another coding, whose factors differ ([4021](4021-compressing-from-the-coded-factors.md)) | Once. The digests caught it, and it cost the rounds | open |
| **Parts had one copy long after they came.** The cut site took some with it | 17 to 31 parts of a job were asked for again, over two minutes after its last byte | open |
| Complex matrices fetch 300 MB for a block, in three rounds | 103 to 294 s here, and 155 s for `valley-top` alone | open |

## What to try, in this order

1. Run the peak again with the first mend, since most of the rest follows from slow orderings. Make that step outlive a lost worker, as the later ones do.
2. Admit fewer large solves at once, by the memory that a coded job really takes. When memory is short because of others, let the attempt wait, and not fail.
3. Hedge every wait for a holder by lateness, and not by silence alone. A stolen-from machine answers pings.
4. See whether early parity and the twins' surveys delay second copies at the peak. Both were timed only beside one upload.

**The wrong guess** was that a scaled peak on one machine would show this. There all workers share the cores, so none is busier than another, and no matrix comes near their memory.
