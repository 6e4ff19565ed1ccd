# A full temporary disk killed a Python program

Found by an independent tester.

**How it showed.** Reading a Matrix Market file ended the interpreter with SIGBUS when `$TMPDIR` had no room for its numbers.

**Cause.** They were written through a map of a sparse file.

**Fix.** The room is reserved first, where the system can, as the command line does. A lack of it is `InvalidInput`.

**Test.** `test_a_full_temporary_disk_is_an_error_and_no_signal`.

**Cost.** None.
