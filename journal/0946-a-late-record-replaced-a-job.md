# A late record replaced an acknowledged job

An independent tester got a **wrong x**, in 3 runs of 3, while attacking the fix for [0991](0991-an-old-lineage-solved-another-job.md).

**How it showed.** A coordinator was frozen as it put a provisional job's ending on record. The voters were rebuilt, `recover --without` that worker left the id free, and other data took it and was solved.
The worker woke and finished its write. After the next rebuild, `recover` kept that record: `result` gave the old system's x, even if the id had been deleted.

**Cause.** Of two inputs under one id, `recover` kept the first. No check before the write can prevent this, since a worker may be frozen between the two, and may hold a copy itself.

**Fix.** A record bears the era of the job table that decided it: the epoch counter divided by 2²⁴, which is 0 until the first recovery and grows with each. Of two inputs, that of the later era holds the id,
since a recovery had found the id free. Within an era, and between two endings of one input, the first is kept as before. `recover` still names the id.
The note that a job is on record now also checks the input.

**Tests.** `ALateRecord.DoesNotReplaceTheJobThatHasTakenItsId` and `DoesNotUndoThatJobsDeletion` fail without the fix.

**Cost.** Records that are written after a recovery have one more field, which earlier releases ignore.
If a job that `--force` or `--without` gave up turns up after other data has taken its id, it is now the one that is lost, not the newer job.

**The case again.** On real processes the late record is still written, and `recover` now keeps the right job, or its deletion.

**What an independent attack found.** In two longer cases that rule kept the wrong job and the old one did not. Both again need a worker that was given up while it wrote a record, and that wakes.

- Two such workers and three rebuilds: the second recovery restores the record of era 0, and that job is served. Then the other, of era 1, arrives, and wins the third. A record does not say that its job was served later.
- The clocks were an hour ahead at one recovery and right at the next, with no ended job on record to carry the era over.

So each recovery now puts a block of its own into the store, in the bucket `recovery.`: its era, and a checksum of the id and input of each job that it has kept.
A record counts with the latest era that has kept its input, and a new era begins above all that are stored, whatever the clock says.
`ALateRecord.OfAHigherEraDoesNotReplaceAJobThatWasServedSince` and `OfALineageWhoseClockWasAheadDoesNotEither` fail without that, and both cases now hold on real processes.
It costs 8 bytes a job for each recovery, before redundancy, and they are kept for good. If the disks are full, or too few workers are live to store the block, `recover` logs a warning and goes on without it.

**What is open.** A third tester could not make `recover` fail or hang, but found the mirror of the first case, which this second change caused. If `recover --force` gives up all the workers that know the newer job,
it sees only the late record, keeps it, and says so in its block. That job then wins when all are back. The change stays, since it ends two cases that need no `--force`.
Listing the jobs only when a minority is given up should end this one; that was not tried. `ALateRecord.DoesNotWinBecauseAForcedRecoverySawNoOther` is expected to fail.
By reading, the two cases above remain if the block could not be stored.
