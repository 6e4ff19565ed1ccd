# Old voters denied a job if the cluster outgrew its plan before its first

Found by the attack on [the fix for old voter disks](0603-old-disks-outvote-the-truth.md).

**How it showed.** A cluster that had never had a job grew beyond what `founding_workers` in the old workers' files allows for. Most of the old workers were away all that time,
and while a job was acknowledged. Then the voters went back to before the growth, those workers returned, and all others were away. The job was denied, and its id was free.

**Cause.** In a cluster without jobs a newcomer was never `joining`, so it was a full witness before the earlier workers had saved a bookmark that lists it.

**Fix.** The first worker's record holds its plan, 2 × `founding_workers` − 1. So many count at once, in etcd's order of arrival, and a poll of such a history needs a majority of the plan.
The others are *latecomers*, and show as `joining`. The coordinator has a bookmark saved, and then raises `cluster/counted`. The plan is in etcd because a newcomer's file has a larger one.

**Tests.** `AreNotBelievedByTheFewWhoWereThereBeforeAnEmptyClusterOutgrewItsPlan` and `WorkersBeyondThePlanCountOnceTheEarlierOnesKnowOfThem`. The first used to have the job
acknowledged while three of five founders were away. Those three cannot tell that from a cluster that never grew, so it now demands a refusal, and goes on once one of them is back.

**Cost.** Nothing for a cluster that starts as planned. A latecomer is `joining` for a second or two, and for as long as most of the earlier workers are away. No job is acknowledged then.

**Attacked** by a tester: by reading only, which found nothing.
