# A removed worker could still be listed

**Found by** reading ([2400](2400-tests-that-raced-the-service.md)). The test of the Slurm script had then been given 30 s for it.

**Cause.** `cluster` showed what the worker had seen at its last look at the voters, which can be older than a removal or drain that another worker has confirmed.

**Fix.** While it has a quorum, the worker first catches up with the voters, for two seconds at most.

**Test.** `test_a_worker_whose_time_is_nearly_up_drains_stops_and_is_removed` asks every worker, once. It was not seen to fail without the fix. Nor did a simulated worker that was paused during the removal show it: its next look came before its answer.

**Cost.** One more round to the voters for each `cluster`.
