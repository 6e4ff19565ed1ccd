# Status read only the first uses of a model

**Found by** reading.

**How it showed.** A job's model was "no longer stored" while the 200th job of it still kept it, and load cases were taken.

**Cause.** `status` reads 128 uses, since a sweep's model may have ten thousand.

**Fix.** If none of those keeps it, and there are more, it reads all.

**Test.** `Computed.AModelIsShownAsStoredIfOnlyTheLastOfManyJobsKeepsIt`.

**Cost.** That read. With so many uses, the time that is shown is still only the least for which the model stays.
