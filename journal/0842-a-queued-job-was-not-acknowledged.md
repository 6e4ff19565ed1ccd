# A queued job was shown as not acknowledged

Found by an independent tester.

**How it showed.** Without a quorum, `list` and `status` said `acknowledged: false` of a job that had long been acknowledged and waited in the queue. Nothing was lost.

**Cause.** The workers are told of a job before it is on record, and did not read it again while it stayed in the queue.

**Fix.** They read it again until their copy says that it is on record. A worker that loses the quorum before that reading still shows what it last knew.

**Test.** `AbsentVoters.LeaveAJobInTheQueueAcknowledged`.

**Cost.** One more read of a queued job by each worker, repeated at each refresh while the job is not on record.

## Still open

An independent tester killed the voters as soon as `submit` had succeeded. All eight workers then said `acknowledged: false`, also the one that had acknowledged the job. With 5 s in between, none did. Nothing is lost.

**Cause.** A worker learns that the job is on record only at its next refresh: within 2 s, or 32 s with 256 workers.

**No fix has been tried.** The workers could be told again once the record is written, before the reply. Or one whose copy cannot tell could answer that it is unavailable.

**Expected to fail.** `AbsentVoters.LeaveAJobAcknowledgedThoughTheyGoAtOnce`.
