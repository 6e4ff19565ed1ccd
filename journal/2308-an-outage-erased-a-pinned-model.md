# An outage erased a pinned model

**Found by** an independent check of the core, with a power cut that outlasted the pin.

**Cause.** The sweep judged a model's uses by the clock, and not by the matrices' time, which stands still in an outage. So did every user of the list of matrices.

**Fix.** Both take that time along.

**Test.** `Matrices.NeitherARequestNorASweepDuringAnOutageMakesItCountAgainstAPin`. **Cost.** One more read for each listing.
