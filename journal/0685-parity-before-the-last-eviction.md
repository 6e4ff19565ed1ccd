# Parity was granted before the last worker had evicted

Found by the test suite.

**How it showed.** `DeferredBurst.JobsThatAllTurnOutDense...` found a disk 99% full. Its two seeds had been lucky: 4 of the first 16 failed.

**Cause.** A job's parity was granted once all disks together had room. But each worker evicts an ended job's pieces in its own time, so one could still be nearly full.

**Fix.** The grant waits until every worker has room for its share, and half as much again. After 20 s it goes ahead, so one small disk holds nothing up for good.

**Test.** That one. All 16 seeds pass.

**Cost.** One more question to every worker for each deferred parity, and up to 20 s on short disks.
