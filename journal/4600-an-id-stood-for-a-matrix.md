# An id stood for a matrix

**Found by** an independent test of restore, twice.

**How it showed.** A new cluster had a revised model under the id `dam`, and a restore then added the load cases of the earlier `dam`.
Repeating such a load case with `--matrix-of dam` exited with 0 and the x of the earlier matrix. And a share of the new `dam` let a reader multiply by the earlier matrix, whose share had been ended.

**Cause.** A job names its lenders by id. The commit took an equal id for an equal matrix, and the check of access asked only whether the caller may read the job that has that id. That holds within one history, and a restore or an import joins two.

**Fix.** [`lineage.hpp`](../src/control/jobs/lineage.hpp) compares the matrices themselves, by names that never recur: the bucket with its upload's number, a model's parameter, and the patches' numbers and identity. A tombstone has kept the buckets' names, so a deleted lender is still known.
If the id names another matrix, the commit compares the numbers as it does for any other lender, and the same numbers still pass. A share counts only if its job has all that its owner has put into the matrix.

| other places that go by a lender's id | |
|---|---|
| `list --matrix-of` | listed the jobs of both matrices; it goes by the bucket now |
| factors, certificates and a model's precedent | they compared the matrices already |
| the record of a matrix, and its charge | see [4603](4603-one-record-for-two-matrices.md) |

**Tests.** `Lineage.*`, and `test_an_id_that_names_another_matrix_after_a_restore_neither_answers_for_the_first_nor_lends_it`.

**Cost.** Each commit of a load case recalls its lender, which it has just read as a rule. Not measured.

**Left.** Whoever has the name of a matrix's owner may use it through any load case on it that is shared with them, also if that name was a removed user's. Telling the two apart needs a number for each user in the matrix's record.
