# The cost of a computed pass

All figures are single runs on a shared machine with a load near its 32 cores (AMD EPYC, 1 MiB of second cache), for the `dam` model at n = 36,000. They are ns an entry.

**One core for both sides.** The worker's thread and the program take turns, and Linux puts them on different cores. Every tile then crosses between two caches, and each side waits for the other's core to wake. A loop that only asks for tiles, with and without `taskset`:

| tile | free | on one core | copy and checksum, free; on one core |
|---|---|---|---|
| 24 × 3,072 | 3.17 | **0.89** | 0.43; 0.28 |
| 24 × 1,536 | 3.82 | 0.98 | 0.43; 0.23 |
| 24 × 768 | 5.96 | 1.16 | 0.47; 0.22 |
| 48 × 1,536 | 2.50 | 0.82 | 0.44; 0.28 |
| 96 × 768 | 2.18 | 0.84 | 0.44; 0.29 |

So each request now pins both to the caller's core, and frees the caller afterwards. Three passes on four workers took 3.9 and 2.5 s in two runs before, and 2.6 s in one after, at a higher load: in a whole job the gain is not shown. A machine with one core gains nothing.

**24 rows.** Taller tiles are 8% cheaper. But a part is as tall as its tiles, and the passes that need whole rows (scales, neighbours, transposes, many columns) hold up to three parts: 192 MB each at n = 1,000,000.
The stored rule of 16 MiB would give parts of 2 rows there, 500,000 of them, and would split a node's three rows.

**Where a product's time goes,** by `perf`, over nine passes: the kernel 0.81, the copy 0.14, the checksum 0.09, the product 0.11, and the system 0.57. The last is mostly switches, which `perf` makes dearer: the loop above has 0.09 beside the kernel.
So a pass costs about 0.45 more than its kernel. On 256 such cores that is, by calculation, 0.3 s at 250,000 and 5 s at 1,000,000.

**The trial's figure** was first 3.85 and 2.59, from a process that had not touched its pages, on another core. Timed on the third evaluation, on one core, it is 0.90.

**n = 1,000,000** was started on four workers, and cancelled in the survey of scales. Each worker had about 400 MB resident, and each program 91 MB. That survey reads whole rows from memory, and took over four times its kernel's time.

**Caching rows** pays from about 0.8 ns a byte in memory and 3.5 on a disk of 450 MB/s, by calculation. They go into a spill area, so the kernel pages them out before any job lacks memory, and half of the disk stays free. A cached part is checked against its checksum before each use.

**Balance.** Parts are dealt by threads. Each has two substitutes, and one worker's parts have different ones, so a late worker's share spreads over all the others by the rule for stored matrices.
Stealing from the first free moment was not built: a reader answers for all its parts at once, and a stolen part loses its cached rows and the sums that the dam keeps for its diagonal.

## On 256 machines, evaluating every entry
One run of `bench/machines model`, before cross approximation and ordering by points: `dam` 250,000 took **99.4 s** from the client's start, against an aim of 30. The check without the service found 1.2e-15.

| until the acknowledgement | start | ordering | compressing | factoring | refining |
|---|---|---|---|---|---|
| 12.9 | 2.6 | 15.0 | 23.7 | 17.6 | 26.1, with 10.1 in three passes |

A pass took ten times the calculated 0.3 s, and that gap was not analysed. Nor was the time until the acknowledgement split up. It has three puts with parity in a row (the model, b and the record), and a load case on a stored matrix took 22 s to get there on the same cluster.
