# Every worker that was asked wrote a job's record

Found by the review of 0cc5034.

**How it showed.** On 1,000 workers, x could not be fetched after a solve (docs/scaling.md). That has not been reproduced, and the machines were not to be had again.

**Likely cause.** Every worker at which a client waited saw the ending before it was on record, and ran `Records::secure`: a put and a bookmark to all workers, four writes to etcd and a
probe of all voters. With 1,000 workers that is three million messages, and thousands of writes for voters that apply 300 a second. Near the end each also read the job up to 20 times a second.

**Fix.** A worker that is asked leaves the record to the job's coordinator, or if that fails to the first worker of its own site that answers. It writes it itself only after two that do not.
Each worker has one attempt at a record under way, however many ask. Waiting workers together read a job 512 times a second at most, until they hear news of it.

**Tests.** `ManyClients`, with 32 and 64 workers, also with a coordinator that dies as the job ends. They show this cause, not the failed fetch.
The messages that carry the record, with a client at every worker:

| workers | 16 | 32 | 64 | 128 |
|---|---|---|---|---|
| before | 256 | 1,024 | 4,096 | not run |
| now | 16 | 32 | 64 | 128 |

**Cost.** A client that asks in the moment after an ending waits one more round trip, or two seconds more if the coordinator has just fallen silent.

**Attacked** by a tester: by reading only, which found nothing.
