# Compressing a model from a part of its entries

**Problem.** The stored path reads A four times before it factors, and moves sketches between all workers. For a model, each reading is a whole evaluation.

Figures are single runs on a machine that was two to three times overloaded, so CPU-seconds are high for every program alike.

## What we built

- **Blocks by bisection of the points.** A cut leans a little, and moves to the widest gap nearby, so that the unknowns of one node stay together.
- **Each block is analysed alone**, on the worker that will compress its strip: matching, mending of scales and ties run on its diagonal tile. The coordinator gets a block's order and scales in place of 240 bytes a row, and runs no METIS.
- **Scales need the far field.** We had planned on the near field alone. But in a supported row of `dam` every near entry is 1e-11, and the largest lie far away. So each block also samples columns of all others, more densely nearby.
- **Block cross approximation.** Up to 32 sampled columns are eliminated to choose as many rows. Those are eliminated to choose the columns. Eight random rows and the four nearest then check the result. The work is in matrix products, and a tile takes four requests to the model, and two more for each further round.
  We did not batch requests across tiles: a round trip is 8.5 µs, beside requests of 8 to 32 whole lines.
- **No cost model chooses it.** It evaluates an entry about once at worst, where the other way takes four times, so it comes first for any kernel. The cost model does choose the fine copy by the kernel's cost.

## What keeps the answer right

The gate's products are exact. ‖A‖∞ is the exact sum of each block's heaviest row, a lower bound, so the normwise test is only stricter. The componentwise test needs no scales.
The 1% rule is in estimated row scales, so the gate demands 10⁴ times less, and a strip that sees an entry 2,500 times too large ends the attempt. An unseen entry of over 10⁴ times its row's largest seen one is not ruled out.
No verdict but "solved" is final: after any failure the ladder begins again with every entry.

## Figures

`dam`, n = 64,000, three workers of one thread, workers and models together:

| | passes | CPU-seconds | largest worker, MB |
|---|---|---|---|
| no fine copy | 11 | 106 | 936 |
| the same, which the cost model chose for 8 GB a worker, after later changes | 9 | 93 | 913 |
| six digits | 3 | 74 | 2,128 |
| nine digits | 2 | 73 | 3,075 |
| hmat-oss with the same kernel, ACA+ at 1e-4, to 2e-10; to 8e-16 | 3; 5 | 35; 42 | |
| the same at 1e-6, to 3e-11; to 1e-15 | 2; 3 | 54; 58 | |

**The aim was half of hmat-oss at 250,000. At 64,000 we take 1.7 times as much, and 2.2 times without the copy.** We did not run 250,000 on one machine.
hmat-oss stalls at an error of 0.2 on the dam as it lies along the axes, at either tolerance, so it gets the dam turned. We solve it as it lies.

At n = 48,000 we evaluate 27% of the entries for the rough tiles, and 47% for nine digits. In a profile of that job, with two holders for each patch, 41% of the samples were in the kernel, half of them clearing fresh pages.
The fine copy is 2.2 GB there, and lay in memory three times. So without pauses a model's patches now have one holder. That change was not timed alone. The model took about 12%, and no function of ours over 2.2%.
What is left is the copy's size, which calls for shared bases or larger far blocks, and work that is done twice for faults. The dam's diagonal costs a pass, and is computed both for the strips and for the passes, whose rows lie on other workers.

## Kernels that we did not tune to

The sequential reference at n = 4,800, blocks of 300, nine digits. At that size most tiles are near ones, so this tests the analysis more than the sampling.

| | passes | as a stored matrix |
|---|---|---|
| `layers`, `slit`, `hollow-section`, `pipe-bend`, `cracks`, `coating`, `inclusions` | 2 | 2 |
| `contact-springs` | 4 | 3 |
| `penalty-ties` | too rough after 128, so the ladder goes on | 7 |

In `penalty-ties` the blocks tie only 998 of 1,154 rows. We suppose that a flat block shows a row too few nonzero entries to tell a spike from the rest.

## What failed

- Cuts could first move by only four unknowns, and an interface's node has twelve. `layers` then had scaled entries of 1e12, and ended as ill-conditioned. That is why strips now report such entries.
- Most of those models first took five or six passes. We guessed that long elements change their quadrature beyond the near tiles, and now check the nearest far tiles whole, until four in a row agree. That changed nothing:
  strips with a few far tiles of high rank had given up the fine copy. The check stays, for four whole tiles a strip, though no case has shown its gain.

## Stored matrices

A tile that comes whole now goes through the same elimination, with 24 random combinations for probes, in place of Gram-Schmidt on a wide sketch. For one strip of `dam` at 250,000, in alternating runs:

| CPU-seconds on its tiles | before | now | the copy, MB |
|---|---|---|---|
| six digits | 0.37, 0.28 | 0.26, 0.23 | 36.6, now 37.2 |
| nine digits | 0.64, 0.61 | 0.42, 0.34 | 66.8, now 68.1 |

Sketches and norms now use vectors of 32 bytes, since GCC moves wider ones through the stack without AVX-512. That was not timed.
