# What the rounds and the solves wait for

**Problem.** For `dam` of 250,000, the rounds took 16.2 s and the root 3.3, though a task takes 0.26 s ([3700](3700-where-the-time-goes-at-the-full-size.md)). That run's timeline:

| seconds | what the critical path waited for | change |
|---|---|---|
| 4.4 | The first round. Each host fetches its columns from 245 strips, and among 245 pairs some two both meet a pause in that time | the hosts begin to fetch once 15 strips in 16 are compressed |
| 2.8 | The other four rounds | none |
| 8.9 | Level 2: one late pair's rows, and five tasks of 0.6 s beside the filling of the patches | no second level, unless the root would have 40,000 unknowns |
| 3.3 | The root of 5,237 | [its steps overlap](4040-the-roots-steps-overlap.md), so it may be 19,000 |
| 8.4 | **Not the shelves' filling, as [3792](3792-what-the-triangular-solves-wait-for.md) has it for an earlier run,** but about ten solves in a row. The shelves' holders were saving the factors, and took up to 0.5 s for sweeps of 4 ms | the twins at other sites save them, and only after the root |

## What each change gains

| change | method | before | after | floor |
|---|---|---|---|---|
| one level | `numeric_bench rounds` and `root`: the chain after level 1, without pauses | 2.4 s of CPU | 1.1 s, with hops | 0.55 |
| | all the factoring, in CPU-seconds; iterations | 46; 6.2 | 40; 6.0 | |
| columns fetched early | the rounds in the simulation of 4040, with pauses: the mean of 12 seeds | 1.55 s | 1.09 | 0.24, healthy |
| | level 1 on 256 machines, one run each, on different machines | 7.2 s | 4.5 | about 1.5 |
| twins for up to four groups a thread, if workers pause | that simulation has 2.3 groups a thread: the mean of four seeds | 3.1 s | 1.1 | 0.24 |
| a third holder of each shelf at the coordinator's site | its eight solves: the mean of 12 seeds | 1.09 s | 0.97 | 0.3 |

The third holder helped in one seed of twelve. It stays because each run at the full size had two or three detours to another site. The limit of four groups is by calculation: eight tasks take 4 s where four take 2.

**On 256 machines the rounds and the root together fell from 19.5 s to 15.7, and the aim of 8 is missed.** That run had neither the last two rows nor the mends in 4040.
Its solves took 0.35 to 0.85 s, where the aim is 0.25. A sweep takes 5 ms. The caller moves about 10 MB for a column, which is 0.2 s on those machines, and it pauses like any other.

## Weighed and left

| option | why not |
|---|---|
| three hosts for each task | In three seeds the rounds took 0.31 to 0.38 s, against 0.35 to 1.68. But the simulation does not count the 0.5 CPU-seconds and 21 MB that it adds to every worker, which is about the gain |
| 16 bits for the rows of a sweep | It would halve the caller's bytes. Its effect on ill-conditioned models is not known, and it was not tried |
| other kernels for many right-hand sides | They are matrix products already: 64 columns take 1.25 CPU-s, and one takes 0.24 |
| a sweep of frequencies reuses its first order | Not built, and not measured by itself. It could save only the largest entries and the cutting of the graph, which belong in the upload's time, and it would tie one job to another's record |
