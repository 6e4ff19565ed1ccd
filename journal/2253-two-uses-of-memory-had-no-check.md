# The verdict's wide passes were not counted, and the rounds' bound was not tested

**Found by** reading.

**Wide passes.** To judge a soft body, a search multiplies A by up to a hundred unit vectors, however narrow its batch. That is about 130 MB at n = 20,000, and a narrow batch waits for no room, so all of a coordinator's jobs could do it at once.
Such a pass now waits for its share of a sixteenth of the worker's memory, and a larger one runs alone. Jobs and held solves go through the same call.
The test is `Batches.WhoseVerdictsMakeWidePasses…`. The readers' copies of those vectors are still part of their fixed working memory.

**Skeleton rounds** ([1508](1508-saving-before-the-panels.md)). No bug showed. `test_deadly_jobs.py` runs the first round of a matrix that does not compress, on workers that the kernel holds to 420 MB.
`LongStage.RoundsThatRunShortOfMemory…` starves a host midway: the job is set aside, says why, and is solved later.
