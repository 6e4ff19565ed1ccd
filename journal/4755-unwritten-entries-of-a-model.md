# A model's unwritten entries were another row's

**Found by** an independent test of models.

**How it showed.** A model whose `farsolve_model_fill` skips the zeros of one row was solved with exit 0, and a held unknown was 0 in place of 0.1. The gate and the second process saw the same wrong entries, since they ask in the same order.

**Cause.** The window that the model writes into still held the last reply. Requests for b and for points cleared it, and those for entries did not.

**Fix.** `ModelProcess::ask`, through which every request goes, fills the window with NaNs. The job fails, and names the entry. Zeros would have solved this model, but would hide one that forgets a term.

**Test.** `test_entries_that_a_model_leaves_unwritten_are_not_taken_from_other_rows`.

**Cost.** One more write of each entry, into a window that the model is about to write. It was not timed.
