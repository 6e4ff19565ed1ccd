# A zero pivot named no unknown

An independent check of the verdict found it. Equal springs without a support give a pivot of exactly zero, and the refusal did not say where to look.

**Cause.** Such an attempt ends before the probe, whose solution names the unknowns.

**Fix.** The growth of a tile carries the first column with a zero pivot, through snapshots too. That column depends on earlier ones, so its unknown moves. With `--transpose` it is an equation, and is named as one.

**Test.** `test_a_zero_pivot_names_an_unknown_that_moves`. It costs nothing.
