# Python raised TypeError when the voters failed

Found by a new independent check of the core.

**How it showed.** `job.wait()` on a solved job raised it at the start of an outage.

**Cause.** A worker that cannot read the matrix's record sends null for it.

**Fix.** `Status` takes null as a matrix of which nothing is known.

**Test.** `test_a_status_may_not_know_its_matrix`.

**Cost.** None.
