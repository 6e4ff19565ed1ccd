# A model without a digest had load cases

**Known** from [3500](3500-a-load-case-on-other-processors.md), which left it open.

**Cause.** Data format 3 kept no digest of a model's entries. The first load case after an upgrade answered whatever the program gave then.

**Fix.** A load case or a held solve on such a job fails, and says to submit the model again. The job's own x stays. A job is of that age if its verdict recorded no entry error.

**Test.** `Computed.ALoadCaseIsRefusedIfItsModelWasSolvedWithoutADigest`.

**Cost.** A sound model of that age must be submitted once more.
