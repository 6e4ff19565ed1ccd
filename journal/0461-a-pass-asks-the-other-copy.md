# A pass goes to each worker directly, and asks the other copy of a late part

**Problem.** With every worker pausing 2 s in 30, `dam` 64,000 on 64 machines took 51.4 s against 21.7. The factoring had lost only 1.5 s. Loading had lost 7, refinement 16, and the roll call and storing x the rest.
Four of 64 workers are paused at any moment, so every wait for all of them costs nearly a whole pause, and there were about twenty.
A product took 0.1 s on each worker and up to 4.2 s in all: it went down and up a tree of two levels, and could meet a pause at each.

**What we changed.**
1. The coordinator asks each worker directly, and each answers directly. Only x is large, and it flows down a binary tree in chunks of 512 KiB. A worker whose parent is 0.35 s late pulls from its uncle, and then from its grandparent.
2. Once a pass has taken 1.5 times as long as its first half did, workers that are free take the late parts of which they hold the other copy, two at a time. A pass still ends only when it has seen every row.
   The search for each row's largest entries is the same kind of pass, and the dense method's refinement uses it too.
3. The roll call and the inventory of the matrix wait together. Nothing waits for all workers to be prepared or started: a worker holds a request until it has its plan.

| `dam` on 64 machines, seconds of solve | healthy | all pausing | of that, refining |
|---|---|---|---|
| 64,000, before | 21.7 | 51.4 | 22.9 for 9 passes |
| with 1 and 2 | 22.5 | 43.5 | 17.0 for 9 |
| with 3, and 6 passes from [a tighter tolerance](0460-a-team-of-twins.md) | 21.7 | 34.8 | 10.4 for 6 |
| 125,000, before | 86.5 | | 38.1 for 12, healthy |
| with 1 and 2 | | 116.8 | 46.5 for 12 |
| with all | 67.3 | | 16.7 for 7, healthy |

One run a cell. At 125,000 a healthy pass had taken up to 5.3 s although its median worker took 0.7, and now takes 1.2 to 1.9.

**What it does not do.** The other copy hardly helps against pauses, as the model had said. A worker's second copies are spread over all others, so any two paused workers share some parts,
and a pass waits for the second-longest pause instead of the longest. It does help against slow and dead workers, and that is what lets an epoch [go on without one](0462-going-on-without-a-worker.md).
The gain under pauses came from the flat tree and from fewer waits.

**Not built.**
- *Going on without the late rows.* They carry a quarter of the residual's norm, so a pass would gain a factor of 4 where it now gains 300.
- *Second copies on one partner.* On 64 machines both would be paused in one pass of four, but on 256 in nearly all, and the partner reads from its disk.
- *Surveying during the upload.* The survey takes 0.5 s at 64,000 and 3.9 s at the full load of a worker, and that is the read which brings the rows into the page cache for the other passes.
  The largest entries cannot be found earlier at all: they depend on the columns' scales, which are known only after the last row.
