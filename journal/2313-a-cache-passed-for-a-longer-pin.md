# A load case's cache passed for a longer pin

**Found by** an independent check of 2002. After a load case, `status` showed a pin of ten minutes as one of a day.

**Cause.** `kept_until_s` was the latest end of all uses.

**Fix.** While a matrix is pinned, it is the end of the pins.

**Test.** `Matrices.ALoadCasesCacheDoesNotPassForALongerPin`. It costs nothing.
