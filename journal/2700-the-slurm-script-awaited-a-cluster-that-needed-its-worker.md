# The Slurm script awaited a cluster that needed its worker

**Found by** an independent check of the operator's tools.

**How it showed.** After a power cut, with one other worker dead, two new allocations never started their workers, and the cluster stayed in recovery.

**Cause.** The script first checked its token and undid an earlier drain, and repeated both for as long as the cluster was unavailable.
By reading, a SIGTERM during the drain also ended both the worker and `drain --wait`, and neither was started again.

**Fix.** The token is tried once, and only a refusal stops the start. All waiting comes after the worker has started. After a SIGTERM at any stage, the worker and the interrupted command start again.

**Tests.** `test_a_worker_starts_though_the_cluster_cannot_serve_without_it` timed out without the fix. `test_a_drain_goes_on_after_a_preemption` needs a line that the old script did not print, so it shows nothing about that one.

**Cost.** While the cluster is unavailable, a worker starts five seconds after its allocation. With a token that is not an admin's, it then runs until the cluster can say so.
