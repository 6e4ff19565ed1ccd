# Python could not repeat a load case after its base was deleted

Found by a new independent check of the core.

**How it showed.** The repetition raised NoSuchJob, though its own job was solved.

**Cause.** It asked for the base's n first.

**Fix.** If the base was deleted and the call has an id, the cluster decides.

**Test.** `test_a_load_case_can_be_repeated_after_its_base_is_deleted`.

**Cost.** None.
