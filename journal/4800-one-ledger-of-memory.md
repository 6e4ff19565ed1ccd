# One ledger of memory

**Problem.** At [the peak](4460-the-peak-again.md) the kernel killed 80 workers, and after its mends the fullest still held 3.42 GB of 4. Each job sized five caches from the whole worker. Ended jobs' factors, residents and the fine copy each had their own rule on the size of the process, at 67, 80 and 90%, which no simulation ran. Surveys, products and refinement were counted nowhere. A job counted its neighbours once in an epoch.

**Design.** One `MemoryLedger` for each worker, with accounts of four worths. [Scheduling](../docs/scheduling.md#a-workers-memory) has the rules. It replaces `SpareMemory`, `process_outgrows` and its three thresholds, `leave_headroom`, the fractions for tiles, sketches, slabs and blocks of b, and five lists that were bounded by unknowns.

| option | |
|---|---|
| a fixed grant for each job, from the queue | Not built. Ranks are not known beforehand, and a lone job could not use what nobody wants |
| charge every `Buffer` in the allocator | Not built. It cannot wait or refuse on a kernel's thread, and does not know whose buffer it is |
| counts alone | The gap below is a third to a half of a small worker. Under a hard cap, counts alone would have to waste that always |
| **counts, and one line for what they do not explain** | Chosen. The size of the process decides nothing by itself. It narrows the room, caches go first, and a request then waits before it is refused |

## The ledger against the process

Coded `dam` on one machine under hard caps, one run each. The peak is of anonymous memory, sampled every 20 ms. The gap is that less the ledger, sampled about twice a second on every worker. All are MiB.

| workers and cap | n | jobs at once | peak | charged, in the fullest sample | gap: median | largest |
|---|---|---|---|---|---|---|
| 4 of 900 | 12,000 | 1 | 620 | 439 | 149 | 238 |
| | | 1 more | 698 | 515 | 204 | 256 |
| | | 3 more | 728 | 487 | 223 | 292 |
| 8 of 600 | 11,000 | 1 | 344 | 215 | 107 | 188 |
| | | 3 more | 466 | 269 | 207 | 297 |
| | | 3 more | 472 | 183 | 224 | 300 |

No worker died, and no job had a second attempt or a recovery. The first three rows are from before the last of the wrong guesses below was mended. The gap is messages, kernels' scratch, freed pages that wait to be used again, and the C library's free lists. We did not divide it among them.

## What a job gains

The first three rows again, beside 42adf2db. A reader may now hold the near tiles of all its strips, where a tenth of the memory held a few.

| | decodings of strips, before | now | workers' CPU-seconds, before | now | peak before |
|---|---|---|---|---|---|
| 1 job | 93 | 23 | 47.6 | 40.5 | 527 |
| 1 more | 67 | 23 | 57.9 | 39.3 | 635 |
| 3 more | 223 | 110 | 160.4 | 127.4 | 663 |

The machine was busy, so the counts are firmer than the seconds. **The cost is a fuller worker:** the peak is 65 to 95 MiB higher. At the full size a reader has few strips, which fitted before, so expect no such gain there.

## Wrong guesses

- **That every cache should leave every running job its 350 MB.** By calculation, four jobs on a worker of 3.4 GB would then have had no tiles at all, since what they had already taken was counted twice. And a worker full of ended factors would have given a job's freed pages back five times a second. Now handy caches leave room for one job, and idle ones for all and one more.
- **That a quarter of the memory can always stay free.** A dense job plans up to nine tenths, so its factors would have gone as it ended. While no job runs, the latest factors stay.
- **That a cache frees what it was charged.** If it takes more, a request that looks hopeless can fit once it is gone. So a worker that is over its limit drops caches before it refuses.
- **That a poll may check the room.** It asks for nothing, and one sample could end an epoch whose factors were complete. Only a request can now be short.
- The simulation found two slips at once: a strip's later round may need less than its first, and a session's fibers run while a stopping worker's list of jobs is destroyed.

## Not done

Messages, the store's queues, a coordinator's b and x, and the reply cache are only in the measured line. Refinement, passes and requests' bodies are bounded by their own pools, and charged without waiting. A model's processes still have their own book, which reads the factors' plans. A younger job's need can take an older job's fine copy.
