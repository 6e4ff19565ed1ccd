# A small job gave up during a founding

**Found by** a test that failed once on an overloaded machine.

**How it showed.** `submit` exited 3 long before its `--timeout`, while the voters started anew.

**Cause.** By reading: a job in one request had had no reply but refusals, so it waited the 6 s of a command that has begun nothing.

**Fix.** The refusal says that its commit is put off, and the client then waits a minute, as for any upload.

**Tests.** `test_a_load_case_begins_again_if_rebuilt_voters_have_lost_its_upload`, whose outage now lasts 20 s.

**Cost.** None.
