# A majority proves nothing without the voters

**Found by** an independent check of the known issues, which showed what [2500](2500-removed-workers-founded-without-the-members.md) had left.

**How it showed.** Five dead workers of eight were removed, and a job was acknowledged on the other three. Every voter then lost its disk, and the five started first. They served with no operator: the job was unknown, and its id gave a second result.

**Cause.** A worker is removed while it is down, so its disk still shows a roster of which it is a member. 2500 called that impossible to fix, since a surviving majority has the same disks and "must serve with no operator".
That was the wrong premise. The loss of every voter's disk is no covered fault, and it was only promised to lose no job.

**Fix.** One invariant, in `founding_plan.hpp`: a majority founds a generation only beside voters' keys of its own history. Without those it takes every member's disk, or an operator. `recover` names whom it waits for, and the command that gives them up.
A power cut keeps the voters' keys, so covered faults need no operator, as before.

| option | why not |
|---|---|
| Wait only where draining witnesses may have been removed, and let the members import themselves (2500) | It misses a removal without a drain. The import comes after the second result, and caused 2951, 2957, 2958 and 2971. Both are deleted |
| Count a member that answers with an empty disk as heard | Three wiped members beside five removed workers look like a wiped minority. Their disks may only be unmounted, and revocations would be undone in silence |
| Trust workers that have run all along | A removed worker may have been frozen or cut off, and not dead |

The 30 s for which such a founding used to wait for the absent are gone too.

**Left.** If all the voters go back to copies from before the removal, and only the removed workers start, every disk is as after a power cut with a minority lost. The members then stay out with their data until an operator imports them.
A copy from before the cluster's very first founding is as good as none, so then it takes every worker too. [3210](3210-voters-vouch-by-their-forebears.md) changed that.

**Wrong guesses.** At first the keys had to be of the latest generation. Two seeds of the simulation then waited for good after covered faults: a power cut just after a founding left a copy that lacked it. So an earlier generation's keys vouch too, and a claim that erases them notes that they did.
The simulation's operator gave a dead worker up without telling the clients' model. One seed of 1,000 then took a right refusal, for too little memory, for a broken promise.
The advice named the empty disks where giving those up would not have been enough, so "only 3 workers are known" now comes first.

**Tests.** `ReturningWorkers.ThatWereRemoved*`, `LostVoters.NeedNoOperatorOnceEveryWorkerIsBack`, `Founding.TakesAMajorityForTheLatest*`, and the expected failure `IsExpectedToFailToWaitIfAllVotersGoBack*`.
Tests that lost every voter and some workers, and expected no operator, now either keep the voters' database or give the order. The simulation's operator acts only if `recover` says that all are needed.

**Cost.** If every voter's disk is lost and one worker's too, it takes a forced recovery, with all that [3201](3201-no-import-gives-access.md) makes that cost.
