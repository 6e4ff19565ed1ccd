# Two false reports of the verdict

**Found by** an independent test of the reports.

**`digits_needed` was no bound.** In a tree whose root gathers 8,191 flows it was 4, and loads in four digits changed x by twice its size.
It multiplied terms in the ∞-norm by the inverse's 1-norm. It now takes the larger of that and the ∞-norm that the weighted estimate implies.
That is the true ∞-norm if the columns have one scale. With columns of very different scales it can still be too low: the rest needs a third norm in the estimator and in the certificate.
The test is `DigitsNeeded.CountAllThatOneRowOfTheInverseGathers`.

**A coded job's verdict changed with its id,** where the bound was near a tenth. The probes' seed came from the slabs' sums, which the id keys.
A coded matrix's seed now comes from n. So a matrix could be made to fool it, which takes intent. A digest of the decoded entries in the record would serve both ends.
The test is `Seed.OfACodedMatrixDoesNotDependOnItsKeyedSums`.
