# With scales, the error estimate was in multiples of them

**Found by** reading. The documents give it as a fraction of x's largest entry. In a patch test, tractions that are zero have errors which are small only beside their stated 10¹⁰.

**Fix.** The verdict still goes by the sizes. The estimate is converted to a bound on x as it stands, and measured again if that would be a warning.

**Test.** `StatedScales.LeaveTheErrorEstimateOneOfXAsItStands`. **Cost.** A second inquiry, only where x is far from its stated sizes.
