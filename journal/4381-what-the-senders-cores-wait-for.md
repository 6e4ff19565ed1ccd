# What the sender's cores wait for

**The problem.** `dam` 250,000 took 317 to 373 s to upload from eight cores, and the aim is 240 ([4210](4210-where-the-time-goes-from-coded-tiles.md)). The sender's counters showed its cores 96% taken in the middle. They idled for about 6 s at the start, and 10 at the end.

**Method.** `sender_bench dam --gb 30` under `perf`, on four Zen 5 cores of a machine with a load over 100. Alone, a run varies by 25%. So old and new ran at the same time on the same cores, and two copies of one program then agreed within 1%.
For AVX2, copies were patched not to see AVX-512. The new one takes its strips in another order, so it coded slightly other ones: 10.4 bits against 10.6.

CPU-milliseconds in user mode for a GB of A, without the order, TLS and the slabs' SHA-256:

| | AVX-512, before | after | AVX2, before | after | what changed |
|---|---|---|---|---|---|
| the generator, which is no part of a client | 333 | 256 | 388 | 303 | It fetches supports and loads only for runs that have them, and takes its roots first. No bit changes |
| five sums | 333 | 183 | 469 | 358 | below |
| dealing | 189 | 176 | 219 | 211 | nothing |
| prediction | 131 | 132 | 261 | 279 | nothing |
| crosses, scales, integers, copies and the rest | 816 | 601 | 1,091 | 915 | [bundles](4380-crosses-come-in-bundles.md), and little else |
| **all** | **1,803** | **1,348** | **2,428** | **2,066** | |

AVX-512 is the mean of three pairs, and AVX2 is one pair. **So it gained 25% and 15%, where the aim needs a third.**

The whole client, with its generator, its order and TLS to a sink, went from 2.33 to 1.95 CPU-s for a GB on `dam` 105,000, and from 3.03 to 2.42 on `dam` 48,000. Each is one such pair.

## The sums

A line's three sums each fetched 8 bytes of weights for a number from the shared cache. With the mesh and the dealing, a number moved about 85 bytes there (counted), and that set the speed.

| change | by itself |
|---|---|
| Both draws in one kernel, with aligned weights. Five 52-bit products and not seven: four give the sum modulo 2¹⁰⁴, and a rough fifth the rest. With AVX2, thirds of numbers, whose sums cannot wrap | 10% of a line's sums. They were waiting for memory |
| The fingerprint rides on the tile's pass, whose weights stay in the first cache. Only the identity has to precede the reordering | most of the rest of the gain |

## Beside the table

| change | gain |
|---|---|
| Slabs that wait are hashed sixteen at a time, and carry waypoints for the worker. None waits for company | SHA-256 was 6% of the client. Lanes cost a third ([1200](1200-digests-side-by-side.md)). Against a sink no slab waits, and it gained nothing. With four local workers behind 1 Gbit/s most went in lanes, and hashing took 2.6% of the client on `dam` 100,000 |
| The smallest tenth of the strips goes last. A worker takes a strip at about 35 MB/s, and the cores idle during the last | about 5 s, calculated and not measured |
| The order's points are first touched on all cores, and fetched ahead | 7.7 to 6.6 CPU-s, in one run |
| The search is given up once the probe has surely carried enough, from 0.1 s on | at most 0.3 s on a fast line, calculated |

**The gap with no cap at n = 48,000 is not explained.** By reading, the probe and the search take about 0.6 s of it, and not 3. A profile of raw uploads showed one new cost, the survey, at 3.5% of a worker. This machine was too busy to time 3 GB/s.

## What failed

| tried | outcome |
|---|---|
| 2, 4 or 8 lines at a time, so that they share the weights and the mesh | The sums fell from 215 to 173, 156 and 146. But the lines left the cache, and dealing rose from 138 to 156, 216 and 244 |
| Dealing to clusters in the order of their members, so that an element's x, y and z share a cache line | no gain |
| A ball round each run of elements, to skip the test for near ones | Runs are long and thin, so it cost more |
| Joining four residuals before they are packed; AVX2 kernels for the differences and their reading | 2 to 3% of encoding, near the noise. Kept. Most packing is of the factors, which are wide |

**The floor of this design** is near 1.0 with AVX-512, by judgement. The prediction runs at about four fifths of the cores' multiply-adds, and dealing at the speed of memory. No other function has a tenth.
