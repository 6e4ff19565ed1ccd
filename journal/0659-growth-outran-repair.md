# Growth outran repair

Found by the review of 0cc5034.

**How it showed.** Four workers grew to twelve. As soon as all were shown as live, three lost their disks, and results were gone.

**Cause.** A newcomer counted among "all the workers" at once, which raised the promised minority from one to five before repair had moved anything. No repair can be that fast, so the
count must wait.

**Fix.** A worker that is new to a cluster with jobs, or that returns after its removal, writes `joining` into its record. It works and takes pieces at once, and puts aim at the larger minority at once.
`farsolve cluster` shows it as `joining`, with `live` false, until the coordinator has seen complete figures in which every block that must exist outlives that minority. The coordinator waits
ten seconds first, for commits that began in the smaller cluster. A block that cannot be read with every worker live is lost already, and holds nobody up.

**Tests.** `Minority.NewcomersCountOnlyOnceOldResultsOutliveTheLargerMinority`, and the simulation's `*DrainsOrGrows`.

**Why the simulation missed it.** Its clusters never grew. Now some do after a result is published, and lose a minority the moment that nobody is joining.

**Cost.** A new field in `WorkerRecord`; a record without it has joined. A new state in `GET /v1/cluster`. Whoever waits for a newcomer to be live waits for repair, and ten seconds at least.
Rebuilt voters do not get the mark back.

**What an independent attack found.** Ten seconds are no fence. A worker that was paused during a commit, for longer than that, acknowledged a job that it had checked for four workers when eight counted.
Now the coordinator first raises `grants` in the claim of every job that is not acknowledged, which both ways to an acknowledgement already compare. Such a commit fails as `unavailable`, and the client's next try checks
again. That costs one write for each such job when the cluster grows. Test: `Growth.AcknowledgesNothingThatWasCheckedInTheSmallerCluster`.
