# `tempfile` swallowed an alarm

Found by an independent tester of [0892](0892-an-alarm-was-taken-for-an-unreadable-file.md).

**How it showed.** Of 500 alarms that rang while Python opened a small Matrix Market file, 15 were lost, and the call went on.

**Cause.** `tempfile.TemporaryFile` takes any `OSError` for a file system without `O_TMPFILE`, and `gettempdir` for a folder that cannot be written. `TimeoutError` is one. Other exceptions, such as `KeyboardInterrupt`, passed.

**Fix.** The client tries the usual folders itself, with `mkstemp`, and lets through what a signal's handler has raised.

**Test.** `test_an_alarm_is_not_lost_while_a_temporary_file_is_made`, whose two cases fail without the fix. The tester's case now loses none of 865 alarms.

**Cost.** The file has a name for a moment, so an interruption just then leaves an empty file.
