# A tile is factors and a residual

**The problem.** The upload is 86% of the main job and already runs at the line's speed, so only fewer bytes help. Shuffled Zstandard leaves 35 to 55 bits of a boundary-element matrix's 64.
A prototype showed that a cross approximation, plus a residual in units of the last place, leaves 12 to 21. It trusted its input, used BLAS, and coded real and imaginary parts apart. This is the library that replaces it. [The format](../docs/codec.md) is for ever.

| bits a number, on the same tiles | prototype | ours | prototype, polished | ours, polished |
|---|---|---|---|---|
| `dam` | 12.72 | 11.83 | 11.82 | 11.04 |
| `bridge` | 15.76 | 13.87 | 14.92 | 13.20 |
| `layers` | 5.97 | 4.77 | 5.79 | 4.59 |
| `helmholtz` | 21.52 | 16.16 | 20.49 | 15.10 |
| `valley` | 17.60 | 14.46 | 16.91 | 13.58 |
| `antennas` | 24.82 | 1.96 | 24.09 | 1.96 |
| Bempp-cl, Laplace | 18.50 | 16.67 | 17.65 | 16.10 |
| Capytaine | 46.29 | 45.78 | 45.57 | 44.69 |

Most of the tuning below used another set of tiles, from other seeds and the prototype's clustering. There the prototype has 11.60 bits on `dam`, 16.24 on `bridge`, 12.57 on `layers`, 21.70 on `helmholtz` and 34.28 on `valley`.

## What each step gained

| step | `dam` | `bridge` | `layers` | `helmholtz` | `valley` |
|---|---|---|---|---|---|
| the first version | 10.70 | 14.98 | 10.17 | 16.43 | 32.36 |
| scales from every entry; a truer estimate of the factors' bits; more patience with zeros | 9.96 | 14.24 | 9.31 | 16.40 | 31.45 |
| a symbol for whole numbers; a keener rook's move; smaller quarters | 9.83 | 14.11 | 8.36 | 16.30 | 30.95 |
| polishing alone, measured on the first version | −0.79 | −0.67 | −0.24 | −1.08 | −2.26 |

The first version differed from the prototype in three ways, which were not measured one by one: complex factors, Rice's code for the usual sizes, and that same code for the factors in place of fixed widths.
On `dam` the factors fell from 4.95 to 4.53 bits. On `helmholtz` they fell from 11.61 to 6.47.

**Complex factors.** Five `helmholtz` tiles had complex ranks of 60 to 67 at 10⁻¹⁴, and their real parts ranks of 81 to 111. So coding the parts apart nearly doubles the factors.
On `valley` the two ways are about equal, and where one part is much the smaller, complex factors predict it too coarsely. So the format has both. The plain encoder parts them at a ratio of 2: `valley` took 30.35 bits, against 30.95 at 4, 31.66 at 16 and 32.52 if never.
The polished one tries both, which gains 0.85 bits on `valley`, and nothing on `helmholtz` for a sixth more time.

**Scales from a sample were a trap.** We printed each leaf's estimated and real bits. One `dam` tile was estimated at 4.5 bits of residual and took 42.9. It had rows of rounded zeros, 2⁻⁵⁰ of the others, with a few large entries.
The eight sampled columns missed those, so the row was scaled up by 2⁵⁰, and a vector's 55 bits all went to it. Reading every entry costs about 0.1 CPU-s per GB, and warms the cache for the columns that follow.

**Misses cost 125 bits.** Where the prediction is zero or has the wrong sign, a Golomb code spends 60 bits on the symbol and 63 on the rest. A counter showed that this was 0.3 bits a number on `dam` and 1.9 on `layers`. Two symbols now mean "a whole number follows".

**Quarters.** The prototype tried them above 42 bits of residual. Tiles of `valley` that touch the diagonal stop at 40 to 42. At 24, the final `valley` fell from 15.69 to 14.46, `layers` from 5.17 to 4.77, and `bridge` from 14.15 to 13.87.
Capytaine's noise made 647 leaves of 32 tiles, so quarters must now gain enough to pay for their headers: 2.93 CPU-s per GB became 2.46, for 0.04 bits.

**Zstandard** gets the numbers unshuffled if a few rows show repeats, since shuffling breaks up each repeat. Otherwise it is tried on 32 kB, shuffled, and only where factors fail. Under 3 bits a number no factors are sought: 3.2 CPU-s per GB on `antennas` became 0.4.

## Tried, and no use

| change | result |
|---|---|
| no rook's move | 0.1 to 1.0 bits more on five matrices of six |
| always starting from the sample's worst row | the same time, and 0.16 bits more on `layers` |
| other rates of learning, for the factors or the columns | within 0.04 bits |
| steps of the factors half a bit finer or coarser | within 0.06 bits |
| after polishing, steps that follow the noise all the way | up to 0.14 bits more than half the way |
| giving up sooner | no time gained that we could measure, and 0.09 bits more on `bridge` |
| no symbol for a predicted zero | counted, not built: at most 0.05 bits |

## Arithmetic and trust

Integer factors with bounded exponents rule out overflow and subnormal numbers, but not the rounding mode. So both ends set the default floating-point environment, and put the caller's back.
There is no checksum, since the worker checks the numbers anyway. `compact` is the form that the wire already had, so no tile can grow; a stored sample now freezes it.

A second decoder, written in Python from the document with exact fractions, read ten of the eleven stored samples to the same bits. It left out the compact form.
