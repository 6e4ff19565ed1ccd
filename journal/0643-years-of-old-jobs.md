# Years of old jobs

**How it showed.** With 33,000 deleted jobs in the table, `may-stop --wait` never returned, and `cluster` was for ever "still counting".

**Cause.** A worker had 3 s to read the whole table, and began again each time.

**Fix.** It has 3 s for each page.

**Test.** `ManyJobs.AWorkerMayStopAlthoughTheJobTableTakesLongToRead`.

**Cost.** A worker's first `cluster` or `may-stop` takes as long as that reading, a round trip between sites for every 500 jobs.

**Still open.** `recover` restores one job after another, each in a write of its own. In the simulated world that takes 160 ms a job (40 ms before the voters' answers were cross-checked), so it outlasts its client's
300 s from about 1,900 jobs: `ManyJobs.TheRecordsOfThreeYearsWouldBeRecoveredBeforeTheClientGivesUp`, expected to fail. An admin's `list` is not paged,
and was once seen to fail past 128 MiB; it has no test.

## What an independent attack found

Nothing in the timeout for each page, by reading its callers, a second reader that waits, and a reading that is cancelled.
