# Packed rows, and two ways at once

**Problem.** At the full size a triangular solve took 0.65 s and a product with the fine copy 0.45, twelve times each ([4880](4880-the-path-of-a-load-case.md)).
The timeline shows a round's twelve requests leaving their caller over about 30 ms, for sweeps of 1 to 5. In a product, two or three of the eight adders are often 0.2 to 0.3 s late together. We read that as a relay that has just been paused: there are 40.

## Packed rows

All rows of a solve pass through its caller, about 10 MB a column. [We had left them in FP32](4041-what-the-rounds-and-the-solves-wait-for.md), since the effect of 16 bits on ill-conditioned models was unknown.
A fixed width would indeed do harm, since noise in a solution that is 1,000 times its load leaves 1,000 times the residual. So the allowed error is absolute: the factors' tolerance times the load's typical entry. Each run of 128 numbers takes the bits that it then needs.

The corrector takes soft motions out of a load, and noise would put them back. So if the root's solution is over 10⁴ times the load, the solve begins again unpacked, which costs such models half a solve each time. Ties, FP64 factors, bordering and the sign of the determinant never pack. Nor does a matrix under eight times `low_rank_from_n`, or a cluster whose upgrade is not finished.

| n = 4,000, one run each | bytes sent, of unpacked | products in three load cases, unpacked; packed |
|---|---|---|
| `dam` | 42% | 30; 30 |
| `conductors` | 38% | 24; 24 |
| `bridge` | 49% | 37; 38 |
| `thin-walled` | 61% | 66; 65 |

| a first job's solves | `coil` | `layers` | `footings` | `hollow-section` | `raft` | `valley` | `helmholtz` | `bearing` | `slit` | `pile` |
|---|---|---|---|---|---|---|---|---|---|---|
| unpacked | 21 | 20 | 15 | 16 | 43 | 12 | 11 | 69 | 15 | 25 |
| packed | 21 | 20 | 14 | 16 | 43 | 12 | 11 | 71 | 15 | 26 |

`raft` made one pass fewer and `bearing` one more. Every x was checked.

## Two ways at once

With few callers, a holder asks the relay at its own site and the caller's relay together. With one right-hand side, on workers that pause, the caller asks two adders together. Holders were [asked so already](4362-products-wait-for-no-one-holder.md).

## What each change gains

The simulation: `dam` 5,120 on 64 workers that pause for 2 s in 30, with shelves and patches made small, so that there are many. Links were slowed in proportion to n, so that a vector takes as long as at the full size. Each figure is the mean of 36 load cases, in three seeds.

| seconds | refining | the whole wait | the worst wait |
|---|---|---|---|
| none of 4881 to 4884 | 2.89 | 4.51 | 8.3 |
| all | 2.10 | 4.21 | 7.3 |
| all but packing | 2.70 | 4.49 | 6.9 |
| all but the second adder | 2.28 | 4.20 | 8.8 |
| all but the second adder and relay | 2.15 | 4.22 | 7.3 |
| all but the late holders | 2.16 | 4.14 | 8.2 |
| all but the site of the shelves | 2.23 | 3.90 | 7.6 |
| all but the remembered blocks | 2.05 | 4.01 | 7.3 |
| all but the head start | 2.02 | 3.84 | 7.3 |

**Only packing shows here.** The other differences are within the spread that the pauses cause. That model has at most 25 patches and 80 parts, and charges no processor time, so it cannot show what grows with n.
