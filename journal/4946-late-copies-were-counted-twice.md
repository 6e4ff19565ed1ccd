# Late second copies were counted twice

**Found by** two tests of the simulation, which failed when another change had moved their random draws.

## A job gave its room away, though it fitted

**How it showed.** Three provisional jobs had to go dense. None was granted room to run, and after 20 s one gave up its matrix. That happened in 3 seeds of 16.

**Cause.** A claim lists what had no second copy at its commit, and the ledger kept room for that until the acknowledgement. The copies come within seconds, and are then missing from the free room as well. In one seed 49.6 MB were asked for, 5.3 of them twice, and 46.4 were there.

**Fix.** When room is short, the workers are asked what those jobs have stored, and only the copies that still lack are counted. All 16 seeds pass.

**Test.** `LongBurst.SecondCopiesThatWereLateAtTheCommitAreNotCountedTwice`. **Cost.** While room is short, a request asks the workers once more for each such job.

## A job that could not fit held its room for 95 s

**How it showed.** A site was lost, so a job's parity filled the disks. Another user's small upload waited for 88 to 95 s, and the test allows 90.

**Cause.** Each try on full disks takes about 25 s. Caches were asked to go only after the second, and the job gave way after the third.

**Fix.** They are asked after the first. The room is back after 60 s.

**Tests.** `SharedDisks.AJobWhoseParityNoLongerFitsHoldsUpNoOtherUser`, and `StayingSender.AJobThatStoodAside…`, both unchanged.
