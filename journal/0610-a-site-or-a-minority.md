# A site or a minority, not both

Found by the review of 0cc5034.

**How it showed.** docs/promises.md covered a lost site and a minority of the workers "together". Wiping both, five workers of eight, lost four results of eight. The requirement was
"a minority of nodes crash *or* one site is cut off".

**Can "together" be kept?** Not beside the rest of that page. Take W workers in four equal sites, and a minority of f = ⌊(W − 1)/2⌋.

1. *The data.* While any f workers are down, a job must go on and end, so x is published when only the other W − f have any of it. That is f + 1 or f + 2. Let two of them share a site;
   we may choose so from W = 8 on. That site and f more are then every worker that has x. The page promised this "whichever were live", so the first f may be back, with nothing of x, and do not count
   as a fault. No code helps. Holding x back until more are live would break promise 4, in a case that the requirement names.
2. *The voters.* A change counts once five of eight have it. A site has two voters and a minority is three, which can be those five. The three that are left are no quorum, so no job resumes either.
3. *Small or uneven clusters.* With two sites of 3 and 2 workers, the first site and a minority are everybody.

**What could be kept.** What was stored with every worker live, in equal sites, could outlive f + W/4 losses, for about 6 times its size in place of 4.1. That would hold for some jobs and not for others,
and none could be served until an operator had rebuilt the voters. It is no promise that a user could act on, and nobody asked for it.

**Fix.** The page now says "or". A power loss everywhere takes no data, so it still goes with either. The code is unchanged.

**Why the simulation missed it.** Its budget for lasting faults was written from the requirement, and has always said "or".

**What an independent attack found.** Nothing: each of the three arguments was checked, and the first two each suffice for four equal sites.
