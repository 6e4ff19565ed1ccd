# An old lineage solved another system's job

An independent tester got a **wrong x**, in 2 runs of 2. The voters were rebuilt twice with no job ending between, while a delegate was frozen as it stored the x of a provisional job.
That job's id was free after `recover --without`, and other data took it, in the same epoch. The delegate woke, passed the fence, and ended the new job with the old system's x.

**Cause.** A recovery raised the counter to the next multiple of 2^24 above what the voters and the records knew, which can be the same twice. The fence compared only the state and the epoch.

**Fix.** A lineage starts to count at the cluster's time (2^21 epochs a second) plus a random number below 2^25. If that time is not above the epochs on record, it starts above those, by a random number below 2^36.
So lineages are in order if the clock is right and they begin 24 s apart, and otherwise they overlap only by a rare chance. Apart from that, each write of a coordinator or delegate in an epoch is refused unless the stored job has its input.

**Tests.** `JobTable.TwoRecoveriesFromTheSameRecordsShareNoEpoch` and `JobTable.AWriteInAnEpochIsRefusedIfTheIdNamesAnotherSystem`.

Both fail without the fix. Another tester rebuilt the case on real processes: a wrong x before, and the right one in 3 runs of 3 now. That tester found [0946](0946-a-late-record-replaced-a-job.md).

**Cost.** After a recovery, epochs have 16 digits. They stay below 2^53, and no format changes.
