# Every worker that is asked writes a job's record

**Open.**

**How it shows.** On 1,000 workers, x could not be fetched after a solve (docs/scaling.md). That has not been reproduced.

**Likely cause.** Every worker at which a client waits sees the ending before it is on record, and runs `Records::secure`: a put to all workers and a
probe of all voters. In the simulated world, 32 of 32 workers do so.

**Test.** `ManyClients.ThatWaitAtEveryWorkerDoNotHaveEachWorkerWriteTheJobsRecord`, expected to fail. It shows this cause, not the failed fetch.
