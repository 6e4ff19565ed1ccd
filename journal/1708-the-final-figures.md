# The final figures on 256 machines

**Questions that one machine cannot answer.**

1. From one host, with faults: how long after plain TCP, and after the last byte, does `dam` of 250,000 have its answer?
2. Now that substitutes can end a pass, what do the solve, load cases and patches take?
3. With the new ledger, does the sweep day's busiest quarter of an hour give every answer within 15 minutes?

The third needs half an hour by itself, so it gets a second set of machines, with its own links and eight senders, for just that time.
No cluster of over 500 machines was to be had, so that set had **235 workers**.

All were AMD EPYC of family 25, model 1, **without AVX-512**: the slowest kind that we have met. We ran no older code on them, so these figures show neither a gain nor a loss against [1564](1564-the-full-size-again.md)'s.
Seconds, one run each. Every answer in the first two tables passed the check without the service.

## `dam` of 250,000, with no cap on the links

| | commit | last byte | answer | acknowledged | solve | ordering | compressing | rounds | root | refining |
|---|---|---|---|---|---|---|---|---|---|---|
| from one host, faults | `507fa124` | 675 | 801 | 805 | 124 | 19 | 17 | 14 | 3.0 | 68 |
| from all, faults | `992b6194` | 71 | 206 | 266 | 125 | 9.8 | 30, with the crash | 13 | 3.9 | 64 |
| from all, healthy | `83c2049e` | 84 | 150 | 187 | **59** | 6.4 | 13 | 11 | 2.9 | 23 |
| from one host, faults, the same matrix again | `83c2049e` | 708 | **802** | 805 | **91** | 17 | 19 | 13 | 3.5 | 35 |

Plain TCP from the host carried 531 MB/s in 15 s, and later 537 in 30 s, so it would need 940 s. The upload was quicker than that, which makes those samples a soft yardstick.

**Exact matrices looked rounded.** The first two runs made 27 triangular solves where 15 are usual, and the first went on for 37 s after its last pass.
A worker sampled eight numbers of each part, and one part with six short ones marked the matrix for the search for floating bodies. Of four exact matrices with 31,250 parts, each had one or two such parts by chance.
With 32 numbers, none has. Small matrices have too few parts to show it.

**Ordering after one host's upload** took 19 s in the first run, of which 14 went on the scales, while workers read 0.7 GB each from disk. A worker that is dealt other parts than it received must read them. We did not find out why so many were.

| on the healthy matrix, at `83c2049e` | input is in | solve | the client had x | where it went |
|---|---|---|---|---|
| one load case | 2.9 | 14 | **18** | three passes 5.8, beside 12 solves 4.0 and products 2.1 |
| three on held factors | | | **13, 9.0, 8.3** | |
| a hundred | 6.5 | 76 | **88** | three passes 48; storing x and the last batches 4.7 |
| a patch of 100 rows, pauses, and a crash just before it was queued | 16 | **54** | 72 | its scales 13; refining 30 |
| of 5,000 rows and columns, pauses; a crash and a vanished machine before the solve | 124 | **128** | 254 | factored anew: ordering 35, compressing 29, refining 37 |

The small patch was still not acknowledged 450 s after its start. It needs the whole matrix's parity, and the large one ran meanwhile. That one was acknowledged after 259 s.

## The quarter of an hour: missed

At `83c2049e`, with pauses and crashes, over 10 Gbit/s. The jobs arrived within 600 s, as in [1565](1565-the-sweep-day-waits-for-disk.md). But the draws depend on the number of workers, so seed 16 gave **another, lighter quarter**: 2.0 TB, and no patch. We cut no site.

| job | n | loads | arrived | upload | solve | answered | acknowledged, minutes |
|---|---|---|---|---|---|---|---|
| frequency36 | 105,000 | 22 | 0 | 222 | 298 | 526 | 8.8 |
| frequency37 | 105,000 | 15 | 138 | 260 | 260 | 531 | 9.5 |
| model20, `bridge` | 199,087 | 8 | 249 | 400 | 420 | 820 | 16.4 |
| frequency38 | 105,000 | 10 | 276 | 280 | 380 | 664 | 15.4 |
| frequency39 | 105,000 | 20 | 414 | 213 | 785 | **1,002** | 19.1 |
| model22, `dam`, pinned | 207,704 | 21 | 529 | 509 | 800 | **1,310** | not yet, after 23 |
| frequency40 | 105,000 | 19 | 552 | 160 | 540 | 701 | 12.9 |
| model14, `bridge` | 247,785 | 12 | 585 | 769 | 246 | **1,018** | 19.0 |

**The check without the service did not finish.** The machines had to go back when 149 of the first job's 235 shares were checked, 15 of the second's and 2 of the third's. Those passed. The rest have only the service's own gate.
The benchmark wrote no record, so the day's prediction was not fitted again.

- **Whenever we looked, no upload waited for disk,** and no job was queued. The limit is now the solves, of which four ran at once.
- **frequency39** got 97 workers, and lost an epoch. Its root took 160 s, and refining 353.
- **model22** ordered for 161 s, and its helpers made **11 passes in 430 s where three are usual**, although it had a fine copy. We have not found out why.
- A sender's machine vanished after its job had been answered.

**Not run on this code:** five hundred load cases, one site at 10 or 1 Gbit/s, all machines with faults after the last fix, `bridge` and `valley-top` alone, models and sweeps, the burst of six, 1,000 workers, and the dense method.

Three of about 750 machines vanished by themselves in these runs and [1707](1707-the-merged-changes-on-256-machines.md)'s. Their jobs carried on.
