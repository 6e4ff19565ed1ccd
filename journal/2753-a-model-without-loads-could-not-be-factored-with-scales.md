# A model without loads could not be factored with scales

Found by an independent check of the clients.

**How it showed.** `lu_factor(model, scales=s)` asked for a b, which it does not take. `factor --model` without `--n` was exit 4 on the job that a library had made of the same model.

**Cause.** [2457](2457-the-libraries-could-not-factor-a-model-that-computes-no-b.md) sent zeros only after the cluster had named n, and only for the libraries.

**Fix.** The scales give n. The command line takes the same path as the libraries.

**Test.** `test_a_model_that_computes_no_b_is_factored_and_may_be_again`, extended, and seen to fail.

**Cost.** None.
