# Years of old jobs

Found by the review of 0cc5034.

**How it showed.** With 33,000 deleted jobs in the table, `may-stop --wait` never returned, and `cluster` was for ever "still counting".

**Cause.** A worker had 3 s to read the whole table, and began again each time.

**Fix.** It has 3 s for each page.

**Test.** `ManyJobs.AWorkerMayStopAlthoughTheJobTableTakesLongToRead`.

**Cost.** A worker's first `cluster` or `may-stop` takes as long as that reading, a round trip between sites for every 500 jobs.

## `recover` and `list`

**How it showed.** `recover` took 160 ms a job in the simulated world, so it outlasted its client's 300 s from about 1,900 jobs. An admin's `list` was once seen to fail past 128 MiB.

**Cause.** Each job took a call to every worker, and then a write of its own, one after the other. The list was one reply.

**Fix.** One call asks a worker about 64 records, and one write enters some 30 ended jobs. Only unfinished ones are still entered in turn, for their places in the queue.
`GET /v1/jobs` takes `limit` and `after`, and the command and the Python package fetch 1,000 jobs at a time.

**Tests.** `ManyJobs.TheRecordsOfThreeYearsWouldBeRecoveredBeforeTheClientGivesUp`, which extrapolates from 200 jobs, and `AreListedInPagesThatLeaveNoneOut`.

On eight local workers, 2,251 jobs were recovered in 3.7 s. No run had 33,000 records.

**Cost.** "Oldest first" now goes by the cluster's clock, not by etcd's order. A list of several pages is not of one moment.

## What an independent attack found

Nothing in the timeout for each page, by reading its callers, a second reader that waits, and a reading that is cancelled.

**Attacked** by a tester: the paged list and the recovery in batches missed no job.
