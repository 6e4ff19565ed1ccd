# A strip is surveyed wherever it lies

**Problem.** At n = 250,000 the scales took 4 s after the commit, and 16 s behind a capped line. The largest entries took 8 to 9 s more, a whole decoding ([3700](3700-where-the-time-goes-at-the-full-size.md)). The workers had idled for 83% of the upload.

## The scales

The timelines show two causes.

- With no cap, the median worker had its scales in 0.04 s, and the sums still took 3.6 s. Only a strip's home could answer, and some of 247 homes are always paused.
- Behind the cap, nine workers in ten decoded again, for 7.2 s at the median. A home surveyed a strip only if the sender had given it all the slabs directly. A strip has over 60, so 2% by another way would spoil 70% of the strips. **We did not prove that this was the cause:** no counter of that run tells. We removed the dependence.

| option | |
|---|---|
| the worker that checks a slab sends its measures to the home | It mends one way, and not repair, a second sending or a lost message |
| **the store tells of each whole copy that it writes** | Chosen. A strip is surveyed once its slabs are on the disk, so the twin surveys too. The cut's relay names the bucket |

The home still measures the slabs that it checks, and so decodes a strip once more. A twin decodes it twice: 0.78 CPU-s for a strip of 1 GB with AVX-512, against 0.32 for one decoding.

A survey used to be one sum for each worker, from which a strip could be taken out only by decoding it. Now each strip has its own, in the form in which it travels: 2.5 MB.
The strips that have the same holders are a *share*. An adder asks the home for it, and the twin after 0.2 s of silence. The twin does nothing unless it is asked. Raw parts are surveyed as before.

## The largest entries

They are the largest under the columns' final scales, which depend on every strip.

| option | |
|---|---|
| keep some hundred candidates for each row, and a bound on the rest | Not built. Columns in other units, by 1e10 in `dam`, need a guess of their scales, and a wrong guess costs the whole decoding |
| find them from the factors | Not built. It still reads every tile, and the result would depend on the coding |
| **bound each tile, and decode the few that can matter** | Chosen |

The survey keeps an *envelope* of each tile, |a(i, j)| ≤ ρ(i)·γ(j), with γ the columns' maxima. It takes 2 MB for a strip, and is as tight in any scales. So it also serves the passes that mend scales, and a transposed system.
The search takes the most promising slabs first, and skips a tile whose bounds reach no row's twentieth entry. The result is the same to the bit, and the benchmark requires that.

| `dam` 250,000, three strips, AVX-512, slabs in memory | CPU-s a strip |
|---|---|
| decoding alone | 0.32 |
| the search over all tiles | 0.33 |
| **by the envelope** | **0.011** |

That is the decoding of about 16 tiles of 490, which is near the floor: a strip's points have their neighbours in about as many. What is left of the phase is 60 MB of records into one worker, 0.3 s (calculated).

```sh needs=time
build/bin/arrival_bench dam
```

## The order

The coordinator's arithmetic took 2.5 s on the full-size machines. Its profile has the search for ties first, and then the greedy matching's heap.
We tried comparing two rows only if their shared entry has about the same share of each, and sorting the rows' first offers. The two steps took 1.57 and 1.34 CPU-s, against 1.72 and 1.22 before: within the noise of one run each. Both were taken out again.

## At the full size

One run at 5664b7c5, on 222 machines with AVX-512 that lost 8 to 14% to their hosts, against the run of 3700 on slower ones.

| seconds | before | now | floor, calculated |
|---|---|---|---|
| scales, until the search begins | 5.0 | 4.2 | 0.5 |
| largest entries, until the last machine | 7.9 | 2.4 | 0.5 |
| one machine's search, median | 3.13 | 0.58 | |
| all of the ordering | 15.1 | 9.5 | |

**The twins gained the scales little.** A tenth of the workers began 1.9 s late, and the median adder took 2.8 s. Each takes in 20 MB from all the others, and those machines move about 50 MB in a CPU-second. Fewer bytes for a column are the next thing to try. No run behind a capped line was made.

**A wrong turn.** The benchmark finds the order from each strip's 20 nearest tiles, as a sample shows them. With 16 and a smaller sample it missed so many that the analysis set about mending the scales, for nine minutes. It still leaves 5% of the rows unmatched, so its matching is slower than a real one.
