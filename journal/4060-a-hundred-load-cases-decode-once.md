# A hundred load cases decode A once

**Problem.** On coded `dam` 250,000, a hundred load cases took 292 s, against 88 raw ([3700](3700-where-the-time-goes-at-the-full-size.md)). Fifty helpers had two columns each. A late one spent 200 s in three passes.
That job left no timeline, so the cause had to be found on one machine.

**Floor,** for one exact pass at that size, calculated. A reader with two strips receives 200 MB of x (1 s), decodes 2 GB (3.4 s with AVX2), and does 50 GFlop in FP64 and as many in FP32 (1.2 s measured with AVX-512, perhaps 3 with AVX2).
That is 6 to 8 s, and twice that on the slowest machine. With about 13 steps of iteration at 1.5 s, and b and x travelling with their parity, the job's floor in this design is 40 to 50 s. **The aim of 20 is out of its reach.**

## The cause

The batches wait for each other before a pass, so that one reading serves all. Two rules from raw matrices turned that into a cascade.

- The patience was eight readings at 2 GB/s: 12 s at the full size. But a coded pass takes longer than that, and helpers drift further apart.
- A batch that had missed a pass "waited for nobody", since the job ends no sooner than it does. Raw, that costs the readers little. Coded, each straggler had all of A decoded for its two columns. That slowed the others' solves, and made more stragglers.

**Method.** `dam` 23,000, coded, on 32 workers that shared four busy cores, with `batch_bytes` scaled down so that 32 load cases made 11 batches. The figures are the workers' CPU-seconds, and `perf`'s share of them in the codec. One load case, with the same three passes, spent 8.0 s in the codec.

| | all | in the codec | decodings of A | wall, s |
|---|---|---|---|---|
| before | 92.6, 83.3, 63.9 | not summed, 26.8, 15.7 | 10, 6 | 31.2, 28.7, 23.4 |
| a member waits as long as its own way took, and a straggler joins the next pass | 51.5, 50.0, 50.6 | 9.0, 8.5, 8.6 | 3.2 | 20.9, 20.0, 20.6 |

The second row has two smaller changes too, which were not timed apart. A twin that stands in waits a twentieth of the pass for the rest of the company, where the first request used to begin a decoding alone.
And passes in doubled precision, which the verdict makes for ill-conditioned matrices, were not shared at all: fifty helpers would have made fifty.

## At the full size: nine more columns in every batch

With only that, the hundred took **235 s** on 256 machines (5664b7c5, one run). Each reader now made three passes, all exact. But the first took 100 s, and the others 29 and 24.
On every reader it took 2.9 to 4.6 times as long as its last one, so it was work and not waiting.

The verdict [looks at the entries' digits](../src/numeric/verdict/look.hpp) with nine more columns in its first pass, unless its certificate says what they showed. A helper's certificate left that out. So fifty batches of two columns made a pass of 550.
It now has it. The full size has not been run since. Helpers that begin before there is a certificate, in a matrix's first job, still look for themselves.

## Near passes

[They](../src/matrix/near_products.hpp) came meanwhile, and needed three things.

- **Helpers never made any.** They are told only a job's shape, which did not say that it is coded. We saw it only because the codec's time did not fall.
- **Light passes go first.** Batches need different numbers of them, so the exact passes would have fallen in different departures. Now whoever wants the exact one waits until no batch wants a light one.
- **They are shared,** as one product with all columns. A patched matrix has them too: its root's pieces, with zeros in the changed lines, and then those lines.

**Their gain could not be measured here.** On `dam` of 12,000 to 23,000 a near pass cost what an exact one does, since few leaves' factors served.

## Long doubles

The wide kernel returned each sum as a long double, which was then rounded. That is per product and not per term, so it shows on small tiles. Seconds for a GB of A, the best of five:

| tile, and columns | before | after |
|---|---|---|
| 128 x 128, 100: a leaf in a near pass | 2.53 | 0.92 |
| 256 x 256, 32 | 0.58 | 0.34 |
| 512 x 3,072, 100: an exact pass | 0.63 | 0.57 |

## Wrong guesses, and what was left

- We suspected the spreading of x from one sender. It already goes by a tree, in which nobody sends much more than it receives.
- The simulation caught a slip of ours that had landed: its auditor took every pass in company for one in working precision.
- And a worse one. The compressor takes pieces too, and needs them tile by tile. A patch's came in another order, and corrupted its memory. They now do so only if the caller allows it.
- A quarter of the remaining CPU time here is the fine copy, whose holders decode a patch for nearly every request. On separate machines requests queue, and are then joined. It was left.
