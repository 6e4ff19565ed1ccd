# A zero pivot may interrupt a pass

Found by the review of 0cc5034.

**How it showed.** "Judged singular by a pass that lacks 2 parts", in seed 802088 of `*Transposed*` and `*ForPauses`, at 0cc5034.

**Cause.** The simulation's check was wrong. It took every verdict "singular" or "ill_conditioned" for refinement's. But the slabs are gathered beside the first
passes, and a zero pivot in one of them ends the attempt at once. That verdict rests on no product, and the matrix had half its rank.

**Fix.** `CompletenessAuditor` lets a verdict interrupt a pass only if it is the one for a zero pivot, and a worker has sent a zero pivot in that epoch.

**Test.** `CompletenessAuditorDeathTest.LetsOnlyAZeroPivotThatAWorkerFoundInterruptAPass`. With only this change, 0cc5034 passes the seed.

## What an independent attack found

The check is as strict for every verdict that rests on a product. Only the zero pivot's own words are let through, and only elimination gives them.
