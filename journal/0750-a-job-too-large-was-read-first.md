# A job that was too large was read through before it was refused

**Found by** the test suite, after [the fix for input that changes](0617-input-that-changes.md).

**How it showed.** `submit` of a matrix of 6 TB read all of it, where it had been refused at once. So did `upload`, and Python. A bad token, a full quota or a cluster out of reach showed as late.

**Cause.** The first pass over the file came before the first request.

**Fix.** The upload is opened first. After a pass of over a second it is opened again, since it may have expired or lost its room.

**Tests.** `test_a_job_too_large_is_refused_before_the_upload` and `test_so_is_a_share_of_it_and_a_call_from_python`.

**Cost.** One more request after a long pass, and an upload holds its room during the pass.

**Attacked** by a tester: no wrong answer. But [a refused file could spoil an upload](0781-a-refused-file-spoiled-an-upload.md) under its id.
