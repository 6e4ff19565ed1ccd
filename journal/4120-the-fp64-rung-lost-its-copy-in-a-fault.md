# The FP64 rung lost its copy in a fault, and called a sound model free to move

An independent check of d66f3b9a, on local clusters on four busy cores. Each x was checked with numpy. Times are wall times, and say little.

**Problem.** The fine copy is only in memory. A job replaced lost patches only if another had survived, and went on without the copy once a product had failed. For FP32 factors that costs some passes. The rung of [3831](3831-soft-motions-get-a-copy-that-shows-them.md) cannot judge without it.
Its tests restarted workers under `unmatched-ties`, which crawls to a right x, and did not count those passes.

| n = 4,000, low rank only, one run each | no fault | before | now |
|---|---|---|---|
| `springs-1e-10`, all workers restart in the refinement | 8 passes | **failed: "may be free to move"** | solved |
| the same, and one site is killed instead | | **failed** | solved |
| its load case, through a power cut | | the whole ladder again, 25 passes | 7 |
| `unmatched-ties`, all workers restart | 9 | 86 | 9 |
| each of its load cases after a restart | | 69 | 5 |
| its load case, through a site's cut | | 22 | 7 |

Where the dense method is allowed, the ladder's next rung is that: 22 minutes at the full size.

**Decision.** On the rung, a copy of which nothing is left is laid out anew, and filled as lost patches already were. Refinement waits for those, for up to half of `stall_timeout_s`. A product would wait only 30 s, and compressing takes 27 s at the full size even in FP32.
A product that fails beside a lost holder ends the epoch, and the next one replaces the patch. Both holders of a patch share a site, so one cut is enough for that. A failure without a loss, as for want of memory, goes on as before, so there is no loop.

We considered ending the attempt as `checkpoint_lost`. That is shorter, but factors again, and needs a bound of its own for a copy that never fits. The fix has not run at the full size, and helpers of many right-hand sides still go on without a copy that fails them.

**Open.**
- `unmatched-ties` with seed 5 takes 94 passes on 8 workers without rounds, **with no fault**, and 9 on 4 workers or with rounds. We blamed a power cut twice before we ran it without one. Its condition is 1.1e12, and 87 of the passes are on the stored matrix. Ten other seeds took 2 to 8 with `--here`.
- Both patches of a matrix on the rung tried its factors, gave up as `ill_conditioned`, and climbed the ladder again. A worker was killed in each.
- An upload that waits for room exits with 3 seconds after a power cut, where one that has begun waits a minute.
- The audit once saw a dense job of order 300 lose 16.4 s against a budget of 15. Its epoch lasted 23 s and logged no failed snapshot, so neither a slow store nor a full disk explains it. Power cuts of such a job, with and without a site's cut and with round trips of 120 to 400 ms, lost 4.7 to 12.4 s in six runs. We did not roll disks back, as the audit had.

**A `Blocks` whose function returned the transpose** was solved in silence by `here=True`, since its one block was square. A cluster refused it only because it first asks for one row.

**A dense job that once did not end in 300 s** was probably only slow. It has 1,000 right-hand sides, links of 100 Mbit/s, and a coordinator that is killed in its first pass. Four runs ended 138 to 237 s after the kill, the slowest with seven clusters on the four cores, and each pass followed the last within about a minute. We read the hedged pass and the broadcast, and saw no wait without an end.

| also tried | found |
|---|---|
| a coordinator killed in a pass beside two paused workers: 8 jobs, dense and low rank, raw and coded | nothing; all ended within 14 s |
| the rung with load cases, transposes, patches and held solves, under kills, pauses, cuts and power cuts | no wrong x, and no second result |
| three floating or barely held bodies, through a restart of all workers | all refused |
| 24 coded uploads, six at a time on disks of 30 MB, with wipes, killed clients and a power cut | 20 right; four exits of 3, as above |
| slabs that a dead sender left, partly wiped, then other numbers or the same ones raw | nothing |
| `may-stop --site`, and a drain of four of eight, beside an open coded upload; then wipes | nothing |
| coded from C, by rows, by columns and with negative strides, real and complex; from Fortran, whole and as a section | nothing. A raw repeat got the same x, and one changed bit was a conflict |
| the three fixes of [3850](3850-an-independent-check-found-three-misreadings.md) | they hold. `xcoord` and `Points:0` are still read as loads |
