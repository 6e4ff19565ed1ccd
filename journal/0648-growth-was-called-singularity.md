# Growth was called singularity

Found by the review of 0cc5034.

**How it showed.** Growth of 4e9 rounded a pivot to zero, and a matrix with a condition of 4e8 failed at once as singular.

**Cause.** Any zero pivot in FP64 was final below the growth limit of 1e10. It only shows that the condition times the growth is beyond FP64.

**Fix.** It is final only with growth up to 64, or up to 1e4 once the columns are shuffled, by when a smaller d has been tried. Otherwise the ladder goes on.

**Tests.** `Ladder.RetriesAZeroPivotThatGrowthMayHaveCaused` and `test_a_pivot_that_growth_rounds_to_zero_is_no_verdict`.

**Cost.** A large, full, exactly singular matrix may be factored twice more before it is refused. Boundary-element matrices grow too little for that.

**What an independent attack found.** Nothing, by reading: the verdict waits for the growth of all tiles.
