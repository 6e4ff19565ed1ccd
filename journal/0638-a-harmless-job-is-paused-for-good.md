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

**Victims that are back.** Another tester found that with fewer than four of its victims still down, a job was retried however many others were, and so took the fifth of nine.
Now a job that has lost four coordinators is held back as long as *any* of them is down and one more loss would leave most workers down. Only if all have come back is it retried regardless:
then something restarts the workers, and the next loss passes too. The test is `Blame.NoRetryCanTakeTheMajorityThoughSomeVictimsAreBack`.

The simulation then held back three harmless jobs in 130 seeds: their victims had come back during the pause, and crashed again by chance. So a victim's return is now noted as soon as it answers, and not only at the retry
(`Life.CoordinatorsThatComeBackDuringThePause…`).

The rule still widens the wait above. It now needs only one of the four that has never come back, among the largest minority of an odd cluster, or in a cut-off site that has half of the workers. It is the lesser harm: one job waits, where all would.
With an even number of workers, as 256, no minority makes a job wait. Starting a worker, adding one, or removing one that is gone for good ends the wait, and the job's `reason` says so.

**Why the wait stays.** Take two runs on nine workers that nothing restarts. In one, a harmless job's coordinators crash by chance. In the other, a job kills its own, at the same moments. The cluster sees the same in both,
so it decides the same. While fewer than four are down it must retry, or the harmless job is paused for good, and so both runs reach four. There it either retries and loses the majority in the second run, or waits in the first.
Only a coordinator whose death is not a worker's would escape this.
