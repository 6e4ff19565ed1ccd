# Two copies, and one code across all workers

**Problem.** Any minority of W workers may be lost, so any majority M must hold a block between them. That
costs (W − 2)/k of the block in fragments, with k ≤ M. Each worker that misses a put takes one from k.

**Options at 16 workers in four sites** (arithmetic):

| k | stored | between sites | workers that a put can do without |
|---|---|---|---|
| 9 | 3.56 × | 2.22 × | none: one pause means encoding again |
| **8** | 3.75 × | 2.38 × | one |
| 7 | 4.00 × | 2.57 × | two |

We chose a slack of ⌈W/32⌉, so k = 8. The aim was about 2.3 × between sites; `store_bench` measures 2.38 ×. If
the second holder encoded its own site's fragments it would be 2.0 ×, at the price of a serial hop in every
put. That was not built.

A wrong first thought was to replace a missing fragment by a third whole copy. It gains nothing: whoever
chooses the minority takes that worker too, and the majority still has one member with nothing.

A fragment depends only on (block, k, number). So there are no generations to agree on: racing puts, repeated
puts and several repairers all add to one pool, and nothing is deleted to make way for a new code.

**Coding rate**, ISA-L, 16 MiB blocks, one core of a busy machine, GB/s of block:

| strip | 2 KiB | 4 KiB | 16 KiB | 64 KiB | no strips |
|---|---|---|---|---|---|
| 8 of 14 | 3.46 | 4.16 | 5.20 | 5.16 | 4.72 |
| 31 of 62 | 0.75 | 0.76 | 0.75 | 0.79 | 0.64 |
| 121 of 254 | 0.21 | 0.19 | 0.13 | 0.07 | 0.03 |

Strips are 512 KiB / k, which is near the best of each row. At 256 workers and n = 250,000, each worker spends
about 10 s encoding its 2 GB. Decoding runs at about the same rates (3.85, 0.39 and 0.20 GB/s at worst).
