# A queued job was shown as not acknowledged

Found by an independent tester.

**How it showed.** Without a quorum, `list` and `status` said `acknowledged: false` of a job that had long been acknowledged and waited in the queue. Nothing was lost.

**Cause.** The workers are told of a job before it is on record, and did not read it again while it stayed in the queue.

**Fix.** They read it again until their copy says that it is on record. A worker that loses the quorum before that reading still shows what it last knew.

**Test.** `AbsentVoters.LeaveAJobInTheQueueAcknowledged`.

**Cost.** One more read of a queued job by each worker, repeated at each refresh while the job is not on record.
