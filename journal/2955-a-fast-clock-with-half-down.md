# A fast clock delays valid tokens while half of the workers are down

**Found by** an independent check of [2459](2459-one-slow-clock-ended-new-pins-while-half-of-the-workers-were-down.md). It stays open.

**How it shows.** After a power cut, two of four workers are back, and one's clock is ten days fast. A token with three days left is exit 3 at both, until a third worker returns or the clock is mended.

**Why no fix is possible.** Take an outage of ten days, in which the other clock stood still. The two workers read the same clocks, and the same last confirmed time. That token has then expired, and must not be admitted.
So exit 3 is the only reply that is right in both. Judging by each worker's own clock was considered: it admits the expired token at the slow one, which is the leak that 2459 closed.

**Test.** The expected failure `AfterOutages.IsExpectedToFailToAdmitAValidToken*`. Tokens that never expire go on working.
