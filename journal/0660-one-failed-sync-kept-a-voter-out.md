# One failed sync kept a voter out

Found by the review of 0cc5034.

**How it showed.** After two seconds of failing syncs, a voter never voted again. Two such faults in a row ended the quorum.

**Cause.** A file whose sync has failed keeps failing, rightly, since the kernel calls its pages clean. But `save_sealed` wrote every later version to that same draft.
The workers' lineage, registry and accounts are saved in the same way.

**Fix.** A draft that could not be put in place is removed.

**Test.** `Witnesses.AVoterWhoseSyncsFailedForAWhileSavesItsTickAgain`. The simulated disk now keeps a failed sync as the real one does.

**Cost.** None.

**What an independent attack found.** Nothing, by reading, and the case holds.
