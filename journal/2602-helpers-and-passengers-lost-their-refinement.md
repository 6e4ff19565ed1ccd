# Helpers and passengers lost their whole refinement

**Known** from [2250](2250-a-fault-cost-a-whole-refinement.md).

**Cause.** A helper's iterates were only in one other worker's memory. A load case that shared another job's passes kept none.

**Fix.** Both put their iterates into the store once a twentieth of the budget is at stake, beside the next pass. Whoever takes up those columns starts from them, however the batches are cut by then. They are a guess, and pass the gate like any other.
Saving their replies, as a coordinator does, would need a record that neither may write.

**Tests.** `LongStage.HelpersGoOnFromTheirIteratesAfterAPowerCut` and `LongSharedPasses`. Without the fix, no search had a start.

**Cost.** None for a search of under 30 s. A longer one stores its columns once for each pass, at most.

**Left.** The unit is one step of refinement. A worker looks only if it has a piece of the block itself, so one whose disk was just wiped starts afresh.
