# Standard streams that cannot be written

Found by the review of 0cc5034.

**How it showed.** With standard error on a full disk, `solve` died of SIGABRT. With standard output there, `status --json` exited 0.

**Cause.** `fmt::print` threw, and nobody looked at what `fflush` returned.

**Fix.** A remark that cannot be written is dropped, and the command goes on. If its outcome cannot be written, a command that would have
exited 0 exits 2, or 141 if the reader of its pipe has gone. Other exit codes stay. It costs nothing.

**Test.** `test_a_stream_that_cannot_be_written_damages_nothing_and_is_no_success` in `test_files.py`.
