# A pause in a pipe was taken for its end

Found by an independent tester.

**How it showed.** `upload -` on a standard input that does not block sent the rows that were there, and ended with exit 0. `commit` then missed the rest.

**Cause.** Any error of a read counted as the end, and so did `EAGAIN`.

**Fix.** The reader waits for more, and reports other errors. The Python package reads no pipes.

**Test.** `test_a_pause_in_a_pipe_that_does_not_block_is_not_its_end`.

**Cost.** None.

**Afterwards.** A second independent tester found that this made `upload -` wait for ever if standard input was closed, since gRPC takes the free number before `main`. That is now refused: `test_a_closed_standard_input_is_refused`.
