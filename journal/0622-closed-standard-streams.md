# A closed standard stream is never given to a file

Found by the review of 0cc5034.

**How it showed.** `farsolve result ID -o x.bin >&-` exited 0, with the report over the first entries of x.

**Cause.** x's file got descriptor 1.

**Fix.** The program first opens /dev/null in place of each closed stream. Standard output is opened for reading, so the command writes x
and [exits 2](0633-streams-that-cannot-be-written.md). `-o` also refuses the file to which a stream is redirected. It costs nothing.

**Test.** `test_a_stream_that_cannot_be_written_damages_nothing_and_is_no_success` in `test_files.py`.
