# A pipe whose upload had expired was exit 5

**Found by** a tester of the clients.

**How it showed.** `upload` from a pipe was repeated, and the upload expired before the pipe had delivered a whole part. The command said that there was no such job.

**Cause.** Sending and declaring opened an expired upload again. Asking what was stored did not. C handles share that code.

**Fix.** All three go through one function. **Test:** `test_a_pipe_that_is_repeated_outlasts_the_expiry_of_its_upload`. **Cost:** none.
