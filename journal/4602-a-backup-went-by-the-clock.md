# A backup judged pins by the clock

**Found by** an independent test of backups.

**How it showed.** Most workers were down for longer than a pin had left. `status` showed the matrix as pinned, and `backup --pinned` exited with 0 without it.

**Cause.** A pin's time stands still during an outage. Only the rules of a matrix's tenure knew that.

**Fix.** `control::still_holds()` is the one test, for the tenure, the backup, the restore and the count of protected blocks, which had the same mistake. A backup in an outage saves the time that the pin had left when the outage began.
A backup also left out a pin whose renewal was being checked. Now it does so only if the matrix's record says that parts are gone.

**Test.** `Merges.ABackupInAnOutageHasThePinnedMatrixAndTheTimeThatItHadLeft`.

**Cost.** One more read of the voters for each page of 500 jobs, and for each job with a matrix in a restore. Not measured.
