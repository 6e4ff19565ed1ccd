# A repetition left the job out of its group

An independent check of the clients found it. One case was tried by hand, and then submitted again with `--group`. That exited 0, and `wait --group` exited 0 though the case had failed.

**Cause.** A repeated commit compared only the numbers.

**Fix.** A commit that names another group than the job has is a conflict. Joining the group was weighed: it would let `delete --group` take a job that was acknowledged outside it, and cannot serve a job that has a group already.

**Test.** `test_a_job_is_in_the_group_of_every_submission_that_succeeds`.

**Cost.** That job needs another id.
