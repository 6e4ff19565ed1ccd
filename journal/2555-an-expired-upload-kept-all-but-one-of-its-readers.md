# An expired upload kept all but one of its readers

**Found by** an independent check of access, as a lead.

**How it showed.** An upload with two readers expired on full disks, and the voters were lost. It came back, shared with the second.

**Cause.** With no room for a record, only the first reader's end went into the workers' standings. It also kept that place for good, of sixteen.

**Fix.** One entry ends every reader, of any subject. It goes once all workers are live and none has the old record.

**Test.** `LostKnowledge.AnUploadThatExpiresOnFullDisksEndsAllItsShares`. **Cost.** None.
