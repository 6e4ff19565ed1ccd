# Pushing until it breaks

**The questions, which only separate machines can answer.** What gives way under twice the office day's peak, with the largest matrix that the disks hold, with matrices that compress badly, and on 1,000 workers?
One machine hides each worker's own core and memory. The first three need a quarter of the full size: 64 machines with matrices of half the order give each worker the same bytes.

All runs here are of 42adf2db, on machines like those of [4960](4960-where-the-time-goes-with-the-proof.md). Each figure is one run.

## Twice the peak

Two peaks at once on 64 machines, with `-n 125000`, seeds 20 and 21, and lines of 500 Mbit/s. The first had its pauses, crashes, dead line and lost site. Beside them one client repeated a load case and a `multiply` on `dam` of 24,000.

**After 19 minutes, one job of 24 had its answer,** and we stopped. That x was not checked; the four load cases and products that ended were, and were right. No worker was killed, and the fullest held 2.9 GB. The mean worker idled for 60%.

| what gave way | the measurement |
|---|---|
| **The claims on the disks** | With 1.27 of 1.62 TB still free, 15 uploads waited for room. Each claims 4 to 5 times its raw size, and stores under once that. A load case waits in the same line: two took 252 and 413 s, where the two before had taken 15 and 23 |
| **Workers that share a core with a voter** | Six of them idled for 0 to 22%, and the kernel and other processes took 56 to 67% of their cores, against 20% elsewhere. We take that to be etcd, and the benchmark's polling is part of its load. At 256 workers they would only store, but at 64 they hold strips and tasks |
| **Nothing passed by a slow holder** | Passes took up to 342 s, of which the first half took 1 to 11. The last rows often came from those workers. One strip was worked on for 123 s, where the median took 0.5 |
| An ordering after the site's cut | One was still under way 11 minutes later. We did not trace it |

So a quarter of the size is a poor model of the peak: the voters' hosts are an eighth of it, and a thirty-second of the real thing.

## One job at a time, with pauses and a crash

64 machines and a sender of eight cores. The disks have 1.62 TB, which by `estimate` holds n = 200,000 and not 220,000.

| matrix | coded to | upload | solve | until the factoring | factoring | refining | passes | x |
|---|---|---|---|---|---|---|---|---|
| `dam` 205,000, about the largest | 17% | 241 | 145 | 80 | 18 | 46 | 3 | right |
| `tunnel` 52,000, complex | 16% | 51 | 156 | 52 | 53 | 40 | 4 | right |
| `antennas` 40,000, complex | 3% | 29 | 37 | 17 | 4 | 12 | 3 | right |
| `unmatched-ties` 48,000, on its second attempt | 20% | 23 | 85 | 18 | 45 | 21 | 5 | right |
| `coil` 48,000 | 40% | 58 | 55 | 15 | 7 | 32 | 6 | right |

Nothing broke. The largest matrix left no worker with over 1.6 GB of memory or 3.9 GB of disk, **so its limit is the claim, at six times what it stored.** `tunnel` lost its coordinator to the crash.
A dense `random` of 32,000 was refining when we gave the machines back, so its x was not checked. No dense job ran among the others.

## A thousand workers

Four to each of 256 machines, with `memory_mb` at 900, and `dam` of 64,000 with no faults. All were ready after 24 s. Both answers passed the check.

| seconds | first job | second job |
|---|---|---|
| upload | 45 | 78 |
| solve | 48.6 | 39.4 |
| of that: compressing; refining | 15.8; 15.3 | 12.9; 7.3 |
| of that: outside the stages, mostly storing x | 8 | 12 |
| from the answer to the acknowledgement | about 100 | not seen |

The hosts idled for 60 to 80%, and the busiest not at all. x's parity goes to all thousand, with a new handshake for each ([4824](4824-what-grows-with-a-thousand-workers.md)).
