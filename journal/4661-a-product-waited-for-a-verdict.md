# A product waited for a verdict that it does not need

**Found by** an independent check of the fixes to load cases.
**How it showed.** A job whose load leaves a floating body alone is solved, and `multiply` works. After a restart it failed for good: "the matrix cannot be used: x is not determined".
**Cause.** The client has lost factors made again by a load case with b = 0. That is judged like `lu_factor`, for every load.
**Fix.** That load case calls the entries exact. It is deleted at once, and later solves take neither its errors nor its certificate.
**Test.** `test_a_solved_jobs_matrix_still_multiplies_once_its_factors_are_lost`.
