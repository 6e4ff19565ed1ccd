# Python took an alarm for an unreadable file

**Found by** reading the fix of [0868](0868-python-swallowed-an-alarm.md).

**How it showed.** A signal handler's `TimeoutError`, while a file was opened, became `InvalidInput`: the file could not be read, was open for writing, or had changed.

**Cause.** `TimeoutError` is an `OSError`, and those were all blamed on the file.

**Fix.** What a signal's handler has raised passes through, there and where `client.toml` is read.

**Test.** `test_an_alarm_is_not_taken_for_an_unreadable_file`, whose three cases fail without the fix.

**What a tester found.** `os.path.isfile` swallowed the alarm too, and a handler that is a callable object was not recognised. Both are mended, and five more cases of the test fail without that.
Python's own `tempfile` swallowed one too: see [0937](0937-tempfile-swallowed-an-alarm.md).

**Cost.** None.
