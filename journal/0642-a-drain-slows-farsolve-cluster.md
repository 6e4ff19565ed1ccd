# A drain slowed `farsolve cluster`

Found by the review of 0cc5034.

**How it showed.** With four drained workers and 200 jobs in the store, `farsolve cluster` took two minutes.

**Cause.** For each draining worker, the store took inventory of every bucket, one after the other.

**Fix.** The repair scanners look at every bucket after a change of members anyway. Each now remembers in which membership a bucket was last found fully protected, and `Store::drained_workers`
asks them, once. It takes inventory only of what the draining workers were sent in the last 15 s, which the scanners may not know yet. So its time does not grow with the jobs.

**Test.** `ManyJobs.TheClusterIsShownPromptlyAfterADrain`. `store_drain_stalls_farsolve_cluster` holds.

**Cost.** After any change of members, a drained worker shows as `draining` until the scanners have been through their buckets again.

**Attacked** by a tester: it held through a drain, its undoing and a wipe, under load.
