# A second version of a part could go unnoted

**Found by** reading.

**How it showed.** A run's second version of a part is stored, and its request ends before the run is marked. The sender resumes, and skips the part. If the first version is then lost, the commit takes a mixture.

**Cause.** The worker looked for another version only after it had stored this one.

**Fix.** It also looks before.

**Test.** `SecondVersions.AreNotedThoughTheirRequestIsCutShort`.

**Cost.** One more look into the worker's own index for each part of an issued run.
