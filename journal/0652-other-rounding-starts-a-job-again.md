# Other rounding starts a job again (open)

Found by the review of 0cc5034.

**How it shows.** Seven of thirteen workers round one way, and six another. Six of the seven crash late in a job, which then starts again from step 0.

**Cause.** With under a quarter of its workers alike, an attempt goes on with the other rounding (`keep_to_rounding`). The survivor's tiles stay, and the replayed ones
do not agree with them to the last bit (0163). Whether that spoils the factors depends on which worker survives.

**Test.** `test_a_job_resumes_when_most_workers_of_its_rounding_crash` is expected to fail. It needs a real cluster, since all workers of the simulation share their kernels.
