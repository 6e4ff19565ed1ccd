# A deadly job was retried for ever

**Found by** reading the runbook against the promise that every job ends.

**Cause.** A job whose coordinators kept dying was paused for ever longer, and never failed. Each retry cost one more worker.

**Fix.** It fails, with that reason, after 12 coordinators were lost in one phase or 24 in all, with no progress between them. By then it has had hours of retries at times of its own, so a neighbour's guilt or chance is no explanation.

**Test.** `Life.AJobThatKeepsKillingItsCoordinatorsFailsByItself`.

**Cost.** None for other jobs.

**Left.** With 24 workers or fewer, and nothing that restarts them, such a job can still stop half. A lower limit would fail a harmless job whose coordinators are a minority that crashes by chance, which leaves the same record.
