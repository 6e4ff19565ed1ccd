# A refused load case stays open

**Open.**

**How it shows.** `--matrix-of` names a job whose matrix has been evicted. The submission is refused, and its upload counts against the user's quota until it
expires or is cancelled.

**Cause.** The upload is opened on the word of the owner's record. Only the commit finds that the matrix is gone, and nothing closes the upload then.

**Test.** `ALoadCaseWhoseMatrixIsGone.IsRefusedAndDoesNotCountAgainstTheQuota`, expected to fail.
