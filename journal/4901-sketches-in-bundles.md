# Sketches in bundles

**Problem.** Half of what a block of `dam` 250,000 fetched was its sketches, and most blocks needed a further round of them ([4900](4900-from-the-last-byte-to-the-factors.md)).
A reader has about 85 neighbouring rows of a block. Their sketches of one tile are 85 × 56 numbers, of a rank near 12.

**Decision.** The reader runs Gram-Schmidt on them, and sends the terms, each with only the bits that its weight calls for. That is a *bundle*. It may err by as much as the rows' rounding did.
A spare sample then costs few bytes, so the first sketch of a real coded matrix has 88 samples, and most blocks need no further round.

## What each change gains

One block, by `arrival_bench`. Bytes do not depend on the machine's load; the CPU-seconds are single runs on a busy one.

| `dam` 250,000, 916 rows | MB by round | a reader's first round, CPU-s a strip | the compressor, CPU-s | fine tiles, MB |
|---|---|---|---|---|
| before | 34.1 + 5.3 + 41.2 = 80.6 | 0.59 | 0.46 | 38.65 |
| bundles | 10.8 + 1.8 + 41.2 = 53.8 | 0.48 to 0.57 | 0.41 | 38.66 |
| and 72 samples | 11.6 + 47.8 = 59.4 | 0.61 | 0.36 | 38.60 |
| **and 88** | 12.5 + 43.0 = **55.5** | 0.66 to 0.75 | 0.38 | 38.46 |
| and 104 | 13.4 + 42.9 = 56.3 | 0.78 | 0.44 | 38.34 |

| `valley-top` 105,000, 908 rows | MB by round | fine tiles, MB |
|---|---|---|
| before | 55.9 + 64.1 + 166.3 = 286 | 172.1 |
| bundles | 29.1 + 26.1 + 166.2 = **221** | 172.1 |

```sh needs=time
mkdir kept && build/bin/arrival_bench dam --only-rounds --keep kept --samples 56 88
```

Finding the terms takes about 0.04 CPU-s for a strip of `dam`, and 0.15 for one of `valley-top`, by their profiles. [4340](4340-half-the-bytes-for-a-block.md) had reckoned ten times as much, and left it.
**The floor is the fine tiles themselves,** and we are at 1.4 and 1.3 times that, from 2.1 and 1.7. Half of `dam`'s last round is ten tiles of ranks from 150 to over 400, which come whole.

## Checked

Eight families were solved at n = 6,000 on four workers, coded, with blocks of 512 and a fine copy, before and after, one run each. All took one attempt, and the factors' bytes were within 0.02%.

| | MB for the median block, before; after | passes | triangular solves |
|---|---|---|---|
| `bridge` | 10.1; 9.3 | 3; 3 | 9; 9 |
| `cracks` | 12.1; 11.3 | 3; 3 | 9; 9 |
| `thin-walled` | 11.6; 7.1 | 3; 3 | 13; 14 |
| `penalty-ties` | 9.5; 8.8 | 12; 10 | **28; 37** |
| `contact-springs` | 12.0; 11.1 | 7; 7 | 22; 22 |
| `helmholtz` | 13.0; 11.9 | 3; 3 | 9; 9 |
| `valley` | 23.5; 22.9 | 3; 3 | 9; 9 |
| `antennas` | 22.3; 22.3 | 3; 3 | 14; 14 |

So small a matrix has few far tiles, and gains little but the round: the five real ones made two in place of three. Why `penalty-ties` took more solves and fewer passes was not traced.

## Details

- Noise has no terms that pay. A sketch whose error does not fall far enough keeps the cheapest number of terms, and the rest as runs, so it takes no more bytes than before.
- Tied rows keep their own runs, since their errors are magnified. So do sets of under eight rows, raw matrices, whose parts have few rows of a block, and the FP64 rung.
- A bundle is all the rows that one block has in one part, so its bits do not depend on who else has asked. A reader therefore serves such a request whole, and keeps sketches ahead whole or not at all.
- A bundle is marked by a header that no run has. A reader of the release before ignores the request's field and sends runs, which the compressor takes as well.

## Not built

| option | why not |
|---|---|
| further samples, asked for at once, of the blocks that share a strip with this one | A second order in the first round, which a reader that cannot hold its tiles would decode twice for. The wider first sketch does the same with no code |
| each row's coefficients as one run | It keeps the rows apart, but all would have the bits of the first term: twice the bytes, by count |
