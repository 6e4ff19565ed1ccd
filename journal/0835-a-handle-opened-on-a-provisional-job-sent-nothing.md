# A handle that was opened on a provisional job sent nothing

**Found by** an independent tester, by reading.

**How it showed.** A program was run again while its job was committed and not yet acknowledged, and the job then lost rows. Every commit was `FARSOLVE_INCOMPLETE`, however often the rows were handed over.

**Cause.** The handle had learnt that the job took no parts, and dropped all that was put from then on.

**Fix.** When a commit finds rows missing, a handle that has the whole matrix sends again. A handle with only a share has been told of a conflict by then, and must be opened again.

**Test.** `test_a_handle_that_was_opened_on_a_provisional_job_sends_what_is_lost`. It costs nothing.
