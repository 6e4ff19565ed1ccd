# Changed factors went to the real library

Found by an independent check of the stand-ins.

**How it showed.** After a program had changed A(1,1) of its factored array, `dgetrs` gave NaNs with INFO = 0, and `dgecon` RCOND = 0.

**Cause.** Only the first entry was asked whether the array has marks.

**Fix.** The first and the last column are searched. Any mark there makes the call ours, which then refuses a changed array.

**Test.** `test_factors_whose_first_row_and_column_were_changed_are_refused`, seen to fail.

**Cost.** 2n comparisons for each solve that the real library does.
