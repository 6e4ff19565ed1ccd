# Raw files and pipes ignored options

Found by an independent reading of the file formats.

**How it showed.** `b.bin:dtype=float64,columns=2` read the whole file, and `/dev/stdin:order=F` read a .npy as it stood.

**Cause.** Neither reader looked at the options of the others.

**Fix.** Both refuse them. The command also ignores SIGXFSZ, so that a limit on a file's size gives a message.

**Test.** `test_options_are_obeyed_or_refused`. The signal has no test.

**Cost.** None.
