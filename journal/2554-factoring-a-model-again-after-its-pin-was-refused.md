# Factoring a model again after its pin was refused

**Found by** an independent check of the clients, as a lead.

**How it showed.** `factor --model` and `lu_factor(Model)` under an id whose pin had ended were exit 5, though they had the model.

**Cause.** A job took its matrix again only if that had the job's id, and a model has an id of its own.

**Fix.** The job that brought a model takes it again too.

**Test.** `test_so_does_factoring_a_model_again`. **Cost.** None.
