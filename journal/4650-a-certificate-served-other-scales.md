# A certificate served other scales

**Found by** an independent test of load cases.
**How it showed.** After a dense job, a low-rank load case with loads in six digits returned an x that was 25% off, with an estimate of 0.5% and no warning. A job of its own was refused.
**Cause.** The norms of the inverse came from the record of the job that was named. They are norms of R·A·C, and the factors that were found had mended scales, 2²⁰ apart.
**Fix.** A certificate holds a fingerprint of its scales, and the search itself compares that with its own. So the check is in one place for jobs, passengers, helpers, held solves and `here`.
Helpers are now sent the whole certificate, where they used to make up what it had been judged for.
In the record, the fingerprint is mixed with the norms. So a record of format 5 has none that fits, and neither has one whose norms that release has since overwritten.
**Test.** `Certificate.ServesOnlyTheScalesThatItWasMadeIn`, `RecordedCertificate.ServesNothingIfAnEarlierReleaseWroteItsNorms`.
**Cost.** Each load case on a job that the release before has solved judges A anew, as a first job does. So does one whose factors are in other scales than the named job's, and each helper of a coordinator of that release. This was not timed.
During an upgrade, a search that runs on the earlier release still has the bug.
