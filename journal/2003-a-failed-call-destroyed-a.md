# A failed call of a stand-in destroyed A

**Found by** an independent check of the stand-ins. After a long outage in which a disk was lost, `p?getrf` gave up just as the cluster returned, and overwrote the intact A. So did any refusal by a quota.

**Cause.** The waits of an outage used up the eight rounds that sending again needs. And a failure wrote NaNs on purpose, so that no `?getrs` would take A for factors.

**Fix.** An outage that is waited out uses no round, and a quota gets eight tries. `Factors::conclude` alone writes A, and only if the cluster has saved it.
Otherwise it remembers A's checksum, by which `?getrs`, `?gecon` and `?getri` refuse it and its copies. A matrix that the verdict refuses has been saved: it is overwritten, and its job keeps it as a cache.

**Not chosen.** Factoring with the real library after a failure: that would return unverified answers, and for a refused matrix noise.

**Tests.** `test_a_failure_leaves_a_as_it_was_and_nothing_takes_that_for_factors`, and the two on ScaLAPACK's failures in `test_only_copy.py`.

**Cost.** After a failure, each solve with LAPACK's own factors of the same order reads them once more.
