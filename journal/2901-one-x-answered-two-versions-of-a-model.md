# One x answered two versions of a model

**Found by** reading, for [2900](2900-the-entries-of-a-model-were-forgotten.md). A job with 2,100 loads saved its first batch, all workers restarted, and one row changed. It was solved, with columns for two matrices.

**Cause.** Saved passes carry their checksums to the next coordinator, but saved batches did not. For the same reason a job that was taken over with nothing left to verify had no digest.

**Fix.** The progress names the digest with which its batches have passed the gate. Before any answer, the referee has the parts evaluated that it has not heard of, and compares. If they differ, the attempt begins again.
It does not fail, since one odd worker may have made the difference, and nobody has seen the old columns.

**Tests.** `ComputedInBatches`, for a steady model and a changed one. No test has a takeover that finds every batch saved.

**Cost.** Up to one pass after such a takeover.
