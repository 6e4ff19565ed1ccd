# The blocks of a backup were not audited

**Found by** an independent test of the audit log.

**How it showed.** An admin fetched a user's x through `/v1/backup/blocks/`, and no log had a trace of it.

**Cause.** The rule that leaves out the parts of an upload matched every route that ends in a part's number.

**Fix.** That route is audited, both ways. A matrix has up to tens of thousands of blocks, and a user's ring holds 2,000 entries, so one entry for each block would push out all the others. So a worker notes each bucket once a minute, for each token and address.

**Test.** `test_an_id_that_names_another_matrix_after_a_restore_neither_answers_for_the_first_nor_lends_it` waits for the entry.

**Cost.** A backup of thousands of jobs fills the admin's ring of readings with one entry for each result. Changes have a ring of their own, which a restore fills as it did before.
