# Solved right-hand sides start again (open)

Found by the review of 0cc5034.

**How it shows.** The coordinator crashes while a job refines many right-hand sides, and all are solved again, however long that took. One run lost 628 s, and reported 0.6.

**Cause.** The finished batches of x are only with the coordinator, until the last is done. The report counts only the factorisation.

**Test.** `RightHandSides.BatchesThatWereSolvedLongAgoStaySolvedWhenTheCoordinatorCrashes` is expected to fail.
