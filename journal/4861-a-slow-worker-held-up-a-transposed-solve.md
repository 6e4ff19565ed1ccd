# A slow worker held up a transposed solve

**Found by** a review of the design, and shown by a load case with `--transpose` beside a worker that had 2% of a core and answered pings.

**How it showed.** The plain load case took as long as ever. The transposed one went at that worker's pace, though every strip had an idle twin.

**Cause.** With the transpose, every reader has sums for all rows, and they are added up on their way. A part must count exactly once, so the pass could only begin again without a worker, and did so only for one that was lost or silent. The columns' sizes were added up along a fixed tree.

**Fix.** A pass first has all parts read, with the hedging of a plain one. Either a reader or all its substitutes prevail, so the winners have each part once. They keep their sums under the number of the call, and only those are gathered.
For the columns' sizes, an adder does the same for its branch. A late adder is passed by too, in both.

**A wrong guess: that a worker which has just won will be quick in the gathering.** The new test made one busy at that very moment, and the pass never ended. So sums now stay until the root ends the pass, and a second adder can fetch them. Adding them up also waited behind other jobs' kernels, and now has the lane of short steps.

| `dam` 8,000 on 8 workers, one run on a busy machine | alone | beside the slow worker |
|---|---|---|
| plain | 2.4 s | 3.2 s |
| transposed | 4.9 s | 6.7 s |

**Cost.** The gathering begins one round trip later, and no longer overlaps the last readers. We did not measure that at the full size.
A raw reader's other copies lie on all workers, and each would hold further sums. So where those are over 2 MiB, it is passed by only after 2.5 s, and two readers at most in a pass.
For the columns' sizes of a large raw matrix an adder has no room for so many results, and still waits.

A worker of the release before keeps one set of sums for a pass. If it was asked twice, the pass is made again with one call for each worker.

**Tests.** `Passes.EndSoonAndInTheSameEpoch`, on the simulation's clock. `LostWorkers.ATransposedJobRepeatsAtMostThePassThatLostAWorker` had demanded that the pass be repeated, and now also takes the twin's reading.

**The fix's own bug,** found by slowing a worker in a cluster of both releases. For the columns' sizes, a worker of the release before reads all parts of its plan, whichever it is asked for. As a substitute it gave them twice, and every epoch ended with "every part is read once".
Such a reply now fails only that way, and each part is first asked of the worker that has it in its plan. `test_workers_of_the_earlier_release_stand_in_for_a_slow_one_with_the_transpose` has that setting.
