# A harmless job is paused for good

**Open.**

**How it shows.** Five coordinators crash by chance, with no new checkpoint between them, and stay down. They are a minority, and other jobs are solved,
but this one is not tried again until one of the five returns.

**Cause.** `may_risk_another_coordinator` allows four to be down, whatever the size of the cluster, so that a deadly job cannot take every worker.
Both must hold: a harmless job ends while a minority is down, and a deadly one never takes the majority.

**Test.** `Life.AHarmlessJobEndsAlthoughFiveOfItsCoordinatorsStayDown`, expected to fail. A fix must also replace the check "five are down" of
`AJobThatKillsItsCoordinatorsIsSetAsideAndRetriedEverMoreRarely`, which demands the wait.
