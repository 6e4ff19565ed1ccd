# The libraries could not factor a model that computes no b

Found by an independent check of the clients.

**How it showed.** `lu_factor` asked for a b, which it does not take.

**Cause.** To factor is to solve for zeros, and only the cluster learns a model's order. The command line has `--n`.

**Fix.** The refusal names n, and a library that only factors then sends zeros. A repeat takes n from the job.

**Test.** `test_a_model_that_computes_no_b_is_factored_and_may_be_again`.

**Cost.** Such a model is tried twice.
