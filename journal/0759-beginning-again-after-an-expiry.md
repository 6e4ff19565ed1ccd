# A caller could not begin again after its upload had expired

**Found by** a tester of the clients. No answer was wrong.

**How it showed.** A Python client that sent a new matrix under the id, cut in another way, was refused for its own forgotten rows. In C, `farsolve_commit` failed with "not found" and did not ask the callback again.

**Cause.** Python replaced what it remembered only by rows in exactly the same place. C opened the job again only if it had sent pieces.

**Fix.** Python forgets all rows that it has sent again, and C always opens an expired upload again. Both now declare their whole parts too, if somebody else has committed the id meanwhile.

**What is left** belongs to bug 55: until the expired upload's *whole* parts have been collected, other numbers in their rows are refused by `commit`.

**Test.** `test_a_caller_can_begin_again_after_its_upload_has_expired`. **Cost:** one `status` before a commit from C.

**Attacked** by a tester: by reading only, which found nothing.
