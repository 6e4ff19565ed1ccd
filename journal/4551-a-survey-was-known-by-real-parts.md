# A strip's survey was known by its real parts

**Found by** an independent test of abandoned uploads.

**How it showed.** A complex matrix with a condition of 1.5 failed as singular. An abandoned upload under the same id had had the same real parts, and far larger imaginary ones. With a smaller difference, the job reported a false condition.

**Cause.** A worker surveys a strip as it arrives, and used the survey if the first 8 bytes of each slab's name were the same. That is enough of a SHA-256. But a slab's name begins with its Sum, whose first 16 bytes are of the real parts.

**Fix.** A survey is known by the strip's whole content, the 32 bytes that a product's proof uses too. The short mark is now only for raw parts, where it crosses the network and must stay as the release before takes it.

**Test.** `CodedSource.IsSurveyedByEachHolderHoweverItsSlabsCame` changes one bit in the second half of a Sum.

**Cost.** 24 more bytes for each survey.
