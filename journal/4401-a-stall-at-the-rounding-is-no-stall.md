# Where hard models lost their passes

Four causes, found by printing every column's error at every step. Counts are passes over A, of all attempts.

## A stall at the rounding cost the copy

**Problem.** `unmatched-ties`, n = 4,000, seed 5, took 94 passes on a cluster where nine are usual ([4120](4120-the-fp64-rung-lost-its-copy-in-a-fault.md)). We had blamed the number of workers. It is the probe: two coded uploads of one file to one cluster took 9 and 93, since the seed comes from the slabs' digests.

The probe's residual, in the lifted scales, fell from 1e7 to 3e-7 in nine steps of a cycle, and stood there for sixteen. That is 3e-14 of its start, and the cycle knew only a floor of 1e-15. So it counted as a stall, the copy was given up for all columns, plain steps lost the probe, and a second search iterated on the stored matrix.

| `solve --here`, with the probe's seed varied | searches | passes |
|---|---|---|
| a stall that has gained two digits keeps the copy | 12 | 8 or 9, and once each 12 and **89** |
| **with ties, a residual under 1e-12 of its start that no longer halves is finished** | 40 | 8 or 9, and no stall |

The first failed because the sixteen idle steps add directions of pure noise, which the columns share: the next correction threw the probe's error from 8e-5 to 0.1.
We think that the floor is what the first projection leaves along the known directions, which no later one removes. Five small models, and synthetic rough factors, did not reproduce it, so the unit test imposes a floor instead.

## The tightest ties have a floor in FP32

A tied row's residual is never under its rounding. Times the tie's weight, that is a correction of 1e-7, and a copy of six digits errs by 3e-7 of that in every other row. With weights near 1e9, the error wandered between 2e-14 and 5e-14 for nine passes, where 2e-15 is asked.

| `penalty-ties`, n = 4,000, weights of 6e8 to 2e9 | passes, four draws | CPU-s |
|---|---|---|
| before | 13, 15, 19, 22 | 2.3 to 4.1 |
| FP32 with a copy of nine digits | 10 each | 2.6 to 3.5 |
| **the FP64 rung, straight after the ordering** | 8 each | 2.8 to 3.3 |

Nine digits would be the cheaper at a large order. But workers are told the copy's tolerance before the ordering, so it needs a new outcome and a new rung, and the other is one more condition on an existing one. The limit is 3e8: twenty draws up to 2e8 took at most ten passes.

## A cluster made no copy under n = 20,000

[3831](3831-soft-motions-get-a-copy-that-shows-them.md) counted passes with `--here`, which always makes one. A cluster took 6 for `dam`, 11 for `coil`, 12 for `contact-springs`, 17 for `springs-1e-10`, 34 for `bearing` and 35 for `penalty-ties`.

| n = 16,000, coded, four workers, one run each | passes without, with | the nodes' CPU-s, with the upload |
|---|---|---|
| `dam` | 6, 3 | 57.5, 58.1 |
| `bearing` | 34, 10 | 69.6, 54.9 |

From n = 10,000 the cost model now weighs a copy, with twice the gathered bytes, against 18 passes: about the mean of those six. It still may choose none, where passes are cheap.
Giving way to an attempt with a copy once the first has crawled would spare usual models those bytes, but compresses and factors a hard one twice.

## A singular coded matrix was searched twice

Near products rest on what the sender says, so a proof by them was thrown away, and the search began again with exact passes. But the proof is one vector. Now one exact pass multiplies it, and the second search is only for a vector that fails that.
On a cluster at n = 16,000, `unsupported-balanced` took 21 passes without a copy, and now takes 10 or 11 with one.

## A lost probe among soft motions began a second search

One coded run of `springs-1e-10` made 22 passes in FP32 before the rung, where another of the same matrix made 5. Its last verdict was that of plain steps, so the first search had ended without calling the model soft. We have no trace of that run.
A cluster rounds the vectors that its copy multiplies, so the probe's stiffness stays near the 1e-6 that tells a soft motion from poor factors. We first tied that limit to the copy's accuracy. No test could tell that from the old limit, so we dropped it.

Instead, a search that fails after its iteration has met a magnification of 1e6 gives way, whatever the reason. With noise put into the copy's products, the first attempt ends after 6 or 7 passes, where it took 14 or 15.

## Fresh draws

Seeds 701 to 706, which nothing was tuned to, by `solve --here --example FAMILY --n 16000`, and seed 801 coded through four local workers. Both ran before that last change. `example --check` passed every x.

| family | passes here, six draws | on a cluster |
|---|---|---|
| `cracks`, `shell-roof` | 3 | 3, 3 |
| `coil`, `layers`, `raft` | 3 to 6 | 4, 4, 5 |
| `bearing` | 6 to 8 | 11 |
| `contact-springs` | 3 to 10 | 7 |
| `unmatched-ties` | 3 to 8 | 7 |
| `penalty-ties` | 5 to 10 | **13** |
| `springs-1e-10` | 12 | **32** once, and **15** |

All 70 stayed compressed. After that change, seed 804 of `springs-1e-10` took 14 on the cluster. A cluster takes more passes. We think that the rounding of the copy's vectors is why: the first residual of `springs-1e-10` was 3e-7 there, and 4e-9 here at n = 4,000.

| n = 30,000 from a file, `--here`, four shared cores, one run | CPU-s, user and system | over `dam` | wall s | over `dam` |
|---|---|---|---|---|
| `dam` | 29.9 | | 30 | |
| `unmatched-ties` | 77.2 | 2.6 | 41 | 1.4 |
| `springs-1e-10` | 104.1 | **3.5** | 63 | 2.1 |

The wall times say little, since the machine had four times as much work as cores. A weakly held body pays for an attempt in FP32, about `dam`'s time, before it can know that it needs the other. The profile of the rest is flat: no function of ours has over 8%.
