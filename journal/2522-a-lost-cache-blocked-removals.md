# A lost cache blocked removals

**Found by** reading the fix of [2561](2561-a-forced-recovery-gave-caches-up-that-an-import-brought-back.md).

**How it showed.** After a forced recovery had lost part of a cached matrix, `remove` of any other worker was exit 3 until the cache's time was over.

**Cause.** That fix left the matrix on record as stored, so its gaps were blamed on whoever was down.

**Fix.** It is recorded as lost again, which an import takes back ([2505](2505-a-cache-stayed-lost-after-an-import.md)). What is left of it stays as a cache meanwhile, by the rule of [2521](2521-survivors-erased-what-an-import-needed.md).

**Test.** `LeavingWithACachedMatrix.ThatAForcedRecoveryHasLostTakesNoForce`, and that of 2561.

**Cost.** After such a recovery, up to two more reads before a bucket is dropped.
