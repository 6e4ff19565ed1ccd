# Refinement with low-rank factors stalls on a penalty's row

Found by the review of 0cc5034.

**Open.**

**How it shows.** A model of condition 8 that penalties of 1e20 hold needs a second, dense attempt (seed 701469 of `*ManyRhs`). Its x is right.

**Cause, as far as it is known.** It needs no fault, no helper and no batch. An FP32 LU of the scaled matrix solves every load case. With the entries under the
tolerance dropped, as compression does to all but the diagonal of a penalty's row, between 0.3% and 3.5% of random load cases stop at a componentwise
error of 1e-12 to 1e-10. So one of many right-hand sides is likely to. Why refinement gives up there has not been traced.

**Test.** `RoughFactors.SolveEveryLoadCaseOfASmallModelThatPenaltiesHold`, expected to fail.
