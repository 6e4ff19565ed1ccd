# An automatic import renamed a job in silence

**Found by** an independent reading of [2500](2500-removed-workers-founded-without-the-members.md), and then reproduced in the simulated world.

**How it showed.** An id was used again while the members were left out. Their own import made the first job the admin's, under a new id, and only one worker's log said so.

**Cause.** Conflicts went into the reply of `recover`, and there was none. A lost reply had the same effect.

**Fix.** The doctor warns of each job with such an id, until it is deleted. It reads them off the job table, so the report lasts as long as the job.

**Test.** `Imports.ThatNobodyOrderedHaveTheDoctorName*`.

**Cost.** One pass over the ids in memory for each examination. An admin's job that was given such an id by hand is named too.
