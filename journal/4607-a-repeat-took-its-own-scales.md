# A repeated load case took its own scales

**Found by** an independent test of repeated submissions.

**How it showed.** A load case with `--scales` was repeated without them, or on a lender with other scales, and exited with 0.

**Cause.** The client fetched the scales of the job that already had the id, so the two inputs always agreed.

**Fix.** It asks the lender, as the first submission does. Only if that is gone, or no longer shared, does it take the job's own.

**Test.** `test_a_repeated_load_case_needs_the_scales_that_it_had`.

**Cost.** None.
