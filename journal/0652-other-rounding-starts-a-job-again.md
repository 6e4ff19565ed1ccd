# Other rounding started a job again (partly open)

Found by the review of 0cc5034.

**How it showed.** Seven of thirteen workers round one way, and six another. Six of the seven crashed late in a job, which then started again from step 0.

**Cause.** With under a quarter of its workers alike, an attempt went on with the other rounding. The survivor's tiles stayed, and the replayed ones
did not agree with them to the last bit (0163). That spoiled the factors, which the gate noticed only at the end.

**Fix.** A dense attempt never mixes two roundings (`should_change_rounding`). When under a quarter of its workers are alike:

| | |
|---|---|
| all its work so far is within half of the budget | It changes the rounding. All tiles are replayed, with the checkpoint's winners. |
| else, if the few can hold all tiles, in memory or on disk | They go on alone, from their tiles and the snapshots. That keeps the budget, and is slow. |
| else | It changes the rounding, and reports all that it lost. |

A change is counted in the attempt, and a new epoch's fence tells the count. Tiles and snapshots with another are void, also on a worker that returns later.

**Tests.** `test_a_job_resumes_when_most_workers_of_its_rounding_crash` has real kernels. In `OtherRounding`, simulated workers only say that they round otherwise. `jobs_other_rounding_starts_again` holds.

**Cost.** A long job can be left with a few of its workers until it ends. `Attempt` and `Fence` have a new field.

**Still open.** In the last row the job keeps its checkpoint and its attempt, but can lose more than the budget: `KeepsTheBudgetWhenAllWorkersOfTheCommonestOfThreeKindsCrash` is expected to fail.
Snapshots are of different steps, so finishing them with other kernels is the same mixture. It would take snapshots of all tiles at one step, or our kernels in software on any processor.
It needs workers without AVX2, with `own_kernels = 0`, or without AMX beside others that have it.
