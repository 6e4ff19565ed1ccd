# A harmless job was paused for good

Found by the review of 0cc5034.

**How it showed.** Five coordinators crashed by chance, with no new checkpoint between them, and stayed down. They were a minority, and other jobs were solved,
but this one was not tried again until one of the five returned.

**Cause.** `may_risk_another_coordinator` allowed four to be down, whatever the size of the cluster. Its first retry was always made, and could take the fifth of eight workers.

**Fix.** A job is retried while a minority is down, unless one more lost coordinator would leave most workers down. At first only its own victims counted, and a tester had it take 7 of 13 beside one other crash. So a deadly job takes half of the workers at most, by itself.

**What no rule can mend.** With an odd number of workers, the largest minority may be down, four or more of them as this job's coordinators. A harmless job and a deadly one then have the same record,
and one more try either ends the job or takes the majority. The job waits for one of them. And four lost coordinators are always put down to chance, which is most of a cluster under eight.

A tester pointed out that this wait is new for nine workers, where the first retry used to be made, and could take the fifth. It stays in the known issues: `Blame.AHarmlessJobIsRetriedWhileFourOfNineAreDown` is expected to fail.

**Tests.** `Life.AHarmlessJobEndsAlthoughFiveOfItsCoordinatorsStayDown` and `Blame.ARetryIsMade…`. `AJobThatKillsItsCoordinatorsIsSetAsideAndRetriedEverMoreRarely` demanded the wait at five
of sixteen. It now demands ever longer waits up to eight, and no retry then. `jobs_paused_for_good` holds.

**Cost.** Where nothing restarts the workers, a deadly job that nobody cancels goes on taking one every hour or so, up to half of them. It used to stop at five.

**Also open,** found by another tester: with fewer than four of its victims still down, a job is retried however many others are, and so took the fifth of nine. Counting the others always would make
harmless jobs wait in more cases. `Blame.NoRetryCanTakeTheMajorityThoughOneVictimIsBack` is expected to fail.
