# A deleted job's timeline was served

Found by a tester.

**Cause.** Workers keep the timelines of their last few jobs in memory, and the route did not ask the job table about its owner's own job.

**Fix.** It asks, and answers 404 for a job that is deleted or unknown. Without a quorum it goes by the workers' memory, as before.

**Test.** `test_a_deleted_job_has_no_timeline`. **Cost:** a read of the job table for each timeline.
