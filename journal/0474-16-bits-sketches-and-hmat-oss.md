# 16 bits against 32, sketches against gathering, and hmat-oss

All with the sequential reference (`numeric_bench low-rank`), tiles of 512, one seed, and a busy machine.

## Multipliers in 16 bits
A run of numbers is one scale and 16-bit integers, whose error is 1e-5 of the largest. A tile's faint terms make do with 8 bits.

| n = 16,000: MB, passes | `dam` | `bridge` | `thin-walled` |
|---|---|---|---|
| **16 bits** | 80, 5 | 102, 6 | 73, 7 |
| 32 bits | 147, 5 | 194, 5 | 128, 7 |

The team is bound by bytes, so 16 bits are worth `bridge`'s extra pass, which it took in one order and not in the other. The diagonal tile stays
in 32 bits: at a tolerance of 1e-4, `thin-walled` took 9 iterations with 16 bits there, and 5 or 6 with 32.

## Sketches
A strip's rows lie on many workers. We gather them in 16 bits, which moves a quarter of the matrix's bytes. Instead, each worker could send k samples of each row of each tile. The strip's
worker picks skeleton rows from those, and a second pass fetches them, or the whole tile if its rank is too high for k. Commit 7e82ef6 has this in the reference (`--samples`).

| | n | k | numbers moved, % of gathering | entries, %: gathered, sketched | passes of refinement |
|---|---|---|---|---|---|
| `dam` | 16,000 | 32 | 55 | 14.36, 14.38 | 5, 5 |
| `dam` | 16,000 | 48 | 44 | 14.36, 14.39 | 5, 5 |
| `dam` | 64,000 | 48 | 19 | 5.09, 5.12 | 6, 6 |
| `bridge` | 16,000 | 48 | 54 | 18.99, 19.00 | 6, 6 |
| `helmholtz` | 8,000 | 48 | 51 | 19.01, 19.04 | 5, 5 |
| `antennas` | 8,000 | 48 | 109 | 19.14, 19.14 | 12, 12 |

We had feared for the numerics, and were wrong: with the sketch cut off at a fifth of the allowed error, ranks and passes are the same. A sketch costs 2k = 96 flops
an entry, where compressing a gathered tile of rank r under 12 costs about 32 + 2r and up to twice that; at 16,000 the CPU time up to the LU rose from 9.1 s to 9.5.

**Decision.** The workers gather, and the sketches left the tree. They cost one more pass over the input, and a second exchange that has to survive faults, and up to 16,000 they
save half at best. But they do not lose at the full size: we estimate that they would move a tenth of the 125 GB. If gathering is what a large job waits for, build them next.

## hmat-oss
`hmat_bench` gives both the same scaled matrix in single precision on one core, and takes both to the same componentwise error, under 7e-16, with our refinement.
Our time includes the scaling and the ordering.

| CPU-seconds to factor + to refine (passes; % of entries) | ours | hmat-oss at 1e-2 | 1e-3 | 1e-4 |
|---|---|---|---|---|
| `dam`, 15,999 | **4.8 + 2.3** (5; 14.0) | 5.7 + 5.2 (15; 11.0) | 11.9 + 3.5 (9; 13.8) | 24 + 2.0 (5; 17.7) |
| `dam`, 31,998 | **17 + 11** (6; 8.8) | 16 + 35 (23; 5.9) | 31 + 24 (15; 7.7) | 60 + 10 (6; 10.0) |
| `bridge`, 15,999 | **6.4 + 2.1** (5; 19.1) | 6.7 + 5.1 (13; 12.8) | 15 + 2.4 (6; 16.5) | 38 + 3.0 (6; 21.6) |
| `bridge`, 31,998 | **21 + 10** (6; 11.3) | 20 + 26 (16; 6.8) | 47 + 12 (7; 9.4) | 117 + 10 (5; 13.0) |

We are 1.4 to 1.8 times as fast as its best setting. It ran with ACA+, median clustering and its standard admissibility, entry by entry, and we tuned nothing else.
Its time to factor grows more slowly than ours, 2.5 to 3 times for twice the n against 3.2 to 3.6, so it should pass us at some larger size.

It needs what we do not get: a place for each unknown, rows in the order of the columns, and any entry on demand. It pivots only within a diagonal leaf. In return it never needs the
whole matrix, if three or four digits are enough.
