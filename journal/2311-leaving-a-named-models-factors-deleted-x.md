# Leaving a named model's factors deleted its x

**Found by** an independent check of 2011: `solve(model, id=ID)`, and then `with lu_factor(model, id=ID)`.

**Cause.** A model is factored with its own b, so both are one job, and Python took its x for one that nobody wanted.

**Fix.** That holds only for an id that was made up.

**Test.** `test_leaving_the_factors_of_a_named_model_leaves_its_x`. **Cost.** Such a job is deleted by `lu.job.delete()`.
