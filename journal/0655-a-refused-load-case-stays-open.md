# A refused load case stayed open

Seen once by the review of 0cc5034, which has no case for it.

**How it showed.** `--matrix-of` named a job whose matrix had been evicted. The submission was refused, and its upload counted against the user's quota until it
expired or was cancelled.

**Cause.** The upload is opened on the word of the owner's record. Only the commit finds that the matrix is gone, and nothing closed the upload then.

**Fix.** A commit that finds its matrix evicted or deleted lets the upload expire at once, so the id can be submitted again with A. An upload that had
a matrix of its own before stays, with its parts.

**Test.** `ALoadCaseWhoseMatrixIsGone.IsRefusedAndDoesNotCountAgainstTheQuota`.

**Cost.** A few calls to etcd for each such refusal.

**Attacked** by a tester: it held on a real cluster.
