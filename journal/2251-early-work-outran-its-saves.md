# Early work outran its saves, and merging had none

**Found by** records of clients' requests on overloaded machines: `lost_work_s` was 17.8 ([1555](1555-an-independent-check-under-faults.md)), and later 15.1 to 19.6, with a budget of 15. Those runs cannot be replayed, so we looked for what could exceed it.

**Causes.** The ordering was not saved ([2250](2250-a-fault-cost-a-whole-refinement.md)). Nor was the merging of one level of skeleton rounds into the next. And strips and tasks were saved only as fast as the store took them, while the work went on.

**Fix.** The results of the merging tasks are saved like outcomes. If the saves of one look take over 0.15 of the budget, the polls hold the workers back until they end. That wait ends too if the store has saved nothing for 0.4 of the budget.

**Tests.** `LongStage.TheMergingOfALevel…` and `LongStage.CompressingWaitsForASlowStore`.

**Cost.** None for an attempt that has its panels within a third of the budget.

**What cannot be kept.** Lost work is wall time, and includes the 3.5 s in which a fault is noticed. If a machine is so starved that one strip takes the rest of a small budget, no checkpoint between strips helps.
Faults that come less than the budget apart may each cost all that was done since the last, so the promise allows no progress then. For those further apart, see [2257](2257-a-power-cut-cost-more-than-the-budget.md).
