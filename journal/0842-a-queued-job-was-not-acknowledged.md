# A queued job was shown as not acknowledged

Found by an independent tester.

**How it showed.** Without a quorum, `list` and `status` said `acknowledged: false` of a job that had long been acknowledged and waited in the queue. Nothing was lost.

**Cause.** The workers are told of a job before it is on record, and did not read it again while it stayed in the queue.

**Fix.** They read it again until their copy says that it is on record.

**Test.** `AbsentVoters.LeaveAJobInTheQueueAcknowledged`.

**Cost.** One more read of a queued job by each worker, repeated at each refresh while the job is not on record.

## If the voters go at once

An independent tester killed the voters as soon as `submit` had succeeded. All eight workers then said `acknowledged: false`, also the one that had acknowledged the job. With 5 s in between, none did. Nothing is lost.

**Cause.** A worker learned that the job is on record only at its next refresh: within 2 s, or 32 s with 256 workers.

**Fix.** The worker that wrote the record tells the others at once, before the job is acknowledged, and a later reading of the table does not make them forget it.
A worker that misses the message, or restarts without a quorum, still shows what it last knew.

**Test.** `AbsentVoters.LeaveAJobAcknowledgedThoughTheyGoAtOnce`, which fails without the fix.

**Cost.** One more small message to each worker for each job, `JobOnRecord`, which earlier releases ignore.
