# Old voters can deny a job if the cluster outgrew its plan before its first (open)

**How it shows.** A cluster that has never had a job grows beyond what `founding_workers` in the old workers' files allows for. Most of the old workers are away all that time,
and while a job is acknowledged. Then the voters [go back](0603-old-disks-outvote-the-truth.md) to before the growth, those workers return, and all others are away.
The job is denied, and its id is free, until one of the others returns. The cluster then stops, and `farsolve recover` brings the job back.

**Cause.** In a cluster without jobs a newcomer is never `joining`, so it is a full witness before the earlier workers have saved a bookmark that lists it.

**What is mended.** Growth of a cluster that has jobs, and a first start in which only some of the planned workers are up.

**A fix to try.** List every worker that comes after the founding as joining, and end that at once, behind a bookmark, if there are no jobs.

**Test.** `AreNotBelievedByTheFewWhoWereThereBeforeAnEmptyClusterOutgrewItsPlan` is expected to fail.
