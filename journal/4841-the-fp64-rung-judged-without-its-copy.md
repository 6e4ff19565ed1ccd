# The FP64 rung judged a matrix without its copy

**Found by** three cases of the review at 186af844, all on `springs-1e-10`, a sound body that is weakly held.

| case | how it showed |
|---|---|
| a site is killed while helpers refine 60 loads | The job failed: "may be free to move" |
| three workers of eight are down | The same |
| two such jobs run side by side | The second went dense |

**Cause.** On other rungs the fine copy only saves passes, so a product that fails is done without. The FP64 rung cannot see soft motions without it, and then takes them for free ones. Only the coordinator's own products ended the epoch, and only if a holder was lost. A helper's went on, and so did any whose patch had been dropped for want of memory.

**Fix.** On that rung, every `DistributedCopy` throws if a product fails, so no verdict can follow. The coordinator then asks why. If a worker says that it lacked room for the copy, that is a shortage, and [4840](4840-a-failure-has-a-type.md) applies. Otherwise it is a fault, and the next epoch makes the patch again.

We first meant to let the workers never drop this rung's copy. But a worker holds the fine blocks, and each patch has two holders, while one holder of each patch is all that is needed. Jobs that just fit would have stopped fitting.

The same mistake was on the FP32 rungs: factors that would have served with their copy fell short without it, and cost a rung. If a neighbour or an absent worker is why the copy had no room, the attempt now waits too.

The workers' ledger of memory came at the same time, and the second case then fitted five workers. At n = 8,000 it does not. That job was paused, and after the workers' return it was solved in the same attempt, from its checkpoint.

**Tests.** In `test_fp64_rung.py`, one for each case, and `CompressionFaults.FactorsThatFallShortWithoutACopyThatANeighbourHasCrowdedOutKeepTheirRung`.
