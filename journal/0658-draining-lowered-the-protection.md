# Draining lowered the protection

Found by the review of 0cc5034.

**How it showed.** With six workers of twelve draining, new results outlived only four losses, and five wipes took them. With two of eight draining and three others crashed,
answers waited although five were live (the second half of bug 40).

**Cause.** Draining workers got no pieces, whatever that left. So the store lowered its aim to what the others could afford, or could not reach it.

**Fix.** The aim is always a minority of all the workers. Where the live workers that stay cannot afford that, or are in one site, `ClusterMap` keeps on as few live draining workers as it
takes. They get pieces, which count, and they are not shown as drained. When the others are back, or drained ones are removed, repair empties them. A drain that would need this with every
worker live is refused, so that nobody waits for it in vain. Safety does not rest on the refusal: racing drains, a removal or an earlier release can get past it.

**Tests.** `Plan.KeepsThePromiseWhoeverDrainsWhileAMinorityIsDown`, `Drain.IsRefusedJustWhenTheWorkerOrAnotherWouldHaveToBeKeptOn`,
`Minority.AResultPublishedWhileHalfOfTheWorkersDrainOutlivesSevenOfTheOthers`, `Minority.AJobEndsWhenSevenWorkersCrashDuringADrain`, `test_a_drain_that_could_never_end_is_refused`.

**Why the simulation missed it.** A drain was charged to the budget as a lost worker, so drains and losses together never passed a minority, and the auditor left draining workers out of
the count. Now it counts them, and `*DrainsOrGrows` drains any number and then wipes a minority.

**Cost.** About 37% of the workers can drain at once, and never all but one site. Replacing more takes several rounds. While nearly a minority is down, a drain does not end.

**What an independent attack found.** Nothing, in the plans of [0609](0609-a-minority-of-a-thousand.md). To remove a worker that has not finished draining is to lose it, and `cluster` shows that.
