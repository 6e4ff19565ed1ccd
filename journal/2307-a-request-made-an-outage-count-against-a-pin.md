# A request during an outage made it count against a pin

**Found by** an independent check of the core. A program dropped its handle while most workers were down, and afterwards its named matrix was gone.

**Cause.** A pin is made longer by the time since its latest change, so that a repetition adds nothing. Any request is such a change.

**Fix.** Each change first makes up for the outage so far.

**Test.** `Matrices.NeitherARequestNorASweepDuringAnOutageMakesItCountAgainstAPin`. **Cost.** One more read for each change of a pin.
