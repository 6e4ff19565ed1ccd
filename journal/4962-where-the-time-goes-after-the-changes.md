# Where the time goes after the changes

**The question, which only separate machines can answer.** What have [4860](4860-one-way-to-wait.md) to [4904](4904-many-slow-compressors-were-not-relieved.md) gained at the full size? The method and the limits are [4960](4960-where-the-time-goes-with-the-proof.md)'s. These are other machines, so the earlier code ran on them too, between two runs of the new. Each figure is one run, with seed 50, pauses and a crash. Every x passed the check.

| seconds, in the order of the runs | 24f02ccb | 42adf2db, before | e26b5230 | limit | aim |
|---|---|---|---|---|---|
| upload | 346 | 264 | 306 | about 200 | |
| **the solve** | **83** | **74** | **67** | 25 | 45 |
| ordering | 9.0 | 7.6 | 6.0 | | |
| compressing | 20.8 | 21.4 | 19.9 | | |
| rounds and root | 8.7 | 11.2 | 11.3 | | |
| refining | 38.6 | 32.1 | 28.8 | | |
| from the answer to the acknowledgement | 107 | 50 | 59 | | 60 |
| **one load case,** with no crash | **27.2, 22.2, 23.0** | **30.0, 35.8, 36.9** | **26.5, 25.9** | [11](4880-the-path-of-a-load-case.md) | 12 |
| a hundred | 144 | 137, on 4960's machines | | [about 45](4862-a-hundred-load-cases-in-halves.md) | 45 |

**A load case takes about a quarter less. The solve and a hundred load cases show no gain beyond the spread,** and every aim is missed. In the last run the crash caused no recovery.

**The whole wait was longer:** 430 and 376 s, against 340, because of the upload. The earlier code's took 257 and 264 s on two sets of machines. That may be a cost of these changes, and we have not found its cause.

The changes were not timed apart at this size. The first upload was bound by the sender's cores, but the encoder has not changed: on one machine, in turns, coding `dam` of 12,000 took 10.7, 10.8 and 11.4 CPU-seconds before, and 12.1, 9.7 and 11.3 after.

## The first run's phases

| phase | machines | began | half | 90% | last | computing | sending | on disk | idle | stolen | one task: median; slowest 1% | the last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| upload, with early parity | 255 | 0 | 341.3 | 343.2 | 345.3 | 7% | 15% | 0% | 74% | 4% | | waited for the sender, which idled for 2% |
| scales | 221 | 351.4 | 352.4 | 353.3 | 354.4 | 13% | 26% | 0% | 53% | 8% | 0.14; 1.38 | stopped |
| largest entries | 213 | 356.1 | 356.6 | 356.9 | 358.5 | 19% | 17% | 0% | 59% | 4% | 0.42; 0.91 | stopped |
| compressing | 245 | 360.3 | 369.1 | 373.9 | 386.1 | 19% | 27% | 0% | 47% | 7% | 7.84; 16.09 | twice as busy |
| gathering the fine copy | 239 | 369.0 | 379.7 | 385.2 | 387.2 | 9% | 23% | 0% | 61% | 7% | 10.05; 16.22 | stopped |
| skeleton rounds | 246 | 381.1 | 383.1 | 384.7 | 395.9 | 13% | 16% | 0% | 67% | 5% | 0.20; 2.21 | 3.2 times as busy |
| the rest of the fine copy | 239 | 385.2 | 385.3 | 390.9 | 400.6 | 5% | 16% | 0% | 73% | 5% | 0.03; 14.59 | 3.9 times as busy |
| the root | 74 | 386.0 | 388.3 | 389.5 | 391.2 | 10% | 21% | 0% | 64% | 6% | 0.00; 0.05 | stopped |
| first products | 169 | 390.7 | 401.2 | 401.4 | 403.5 | 5% | 13% | 0% | 78% | 4% | 0.06; 8.52 | stopped |
| first near pass | 208 | 401.5 | 402.9 | 403.6 | 405.3 | 31% | 20% | 0% | 43% | 5% | 0.99; 2.34 | stopped |
| triangular solves, one stretch | 25 | 405.5 | 413.3 | 413.4 | 414.7 | 5% | 9% | 0% | 83% | 2% | 0.00; 0.01 | stopped |
| second near pass | 219 | 413.7 | 414.7 | 415.1 | 417.5 | 26% | 23% | 0% | 46% | 5% | 0.72; 2.43 | stopped |
| the gate's pass | 181 | 420.2 | 423.8 | 424.9 | 427.4 | 51% | 16% | 0% | 28% | 5% | 3.00; 5.77 | 1.8 times as busy |
| the rest of the parity | 255 | 345.8 | 471.4 | 529.7 | 534.2 | 6% | 12% | 0% | 78% | 4% | | waited for others |

During the solve the workers computed for 10%, sent for 16% and idled for 68%. No worker held over 1.46 GB.
The middles have moved: a block takes 7.8 s where it took 11.2 in 4960, and half of the patches were whole when they were asked for. **The tails have not.**

## What stands in the way

| seconds at stake | what | the measurement |
|---|---|---|
| 10 | A strip's fine tiles have one source, which is passed by only if it is silent | One slow worker was last in the rounds and in the fine copy. The first product waited 9.8 s for its tiles |
| 7 | The tail of compressing | 90% had finished 7 s before the stage ended. The median block still took three rounds of fetching, and 94 MB, where [4901](4901-sketches-in-bundles.md) counted two and 55. We do not know why |
| 9 | The start and the scales each wait for a stopped worker | The roll call took 2.6 s, the sample 2.7, and adding up the scales 3.3 more than finding them |
| 10 of a load case | Three passes, each of which ends with a stopped or slow machine | 2.7 to 3 s for a near pass and 4.5 to 5 for the gate's, where the median task takes 0.8 and 2.4 |
| 8 of a load case | 12 solves and 12 products in a row | 0.3 s each, with the workers 69 to 86% idle. Only fewer steps would help |
| 55 of a hundred | Passes, even with half of x | 26 s in two near passes and 26 in the exact one, and 35 s in the chains. Most batches had ended after 100 s, where 4960's took 110 |
| 35 of a hundred | Two batches took a second exact pass. Then the coordinator made one idle solve to load its factors, and stored x | 8, 10 and 16 s. A machine was losing its links just then, which may explain the last two |
| up to 57 to the acknowledgement | Half of the workers had sent their parity 58 s before 90% had | Parity now travels in the uploads' class. We did not trace it |

## On one machine

`dam` of 48,000 with no cap, by [the results' command](../docs/results.md#on-one-machine), on a machine that ran nothing else. The commits took turns, and every x was checked.

| seconds | 186af844 | 24f02ccb |
|---|---|---|
| until the client has x | 33.3, 21.4, 21.0 | 23.4, 22.5, 23.3 |
| refining | 4.8, 3.6, 3.6 | 5.8, 5.4, 5.3 |
| one load case | 4.1, 3.7, 4.0 | 4.7, 4.5, 4.9 |
| a hundred | 20.7, 16.5, 18.0 | 21.6, 21.8, 19.9 |

**So it is slower than 186af844,** by about 2 s for the answer and 0.7 for a load case. Most of that came with the proof of products ([4552](4552-every-product-proves-what-it-has-used.md)).
Beside e786603f the host was contended in two pairs of three. The answers took 26.7, 23.8 and 18.9 s there, and 25.7, 24.8 and 22.6 here, and a load case 4.5 to 4.6 against 4.7 to 4.8. The aim, no slower, is missed.
