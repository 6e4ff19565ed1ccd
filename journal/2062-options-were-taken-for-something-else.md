# Options were taken for something else

Found by an independent check of the clients.

**How it showed.** `--first-row 010` was row 8. `-o x.csv:decimal=comma` wrote points, and `-o -` made a file of that name.

**Cause.** CLI11 reads integers in C's notation. The check of an output's name forgot the options of tables.

**Fix.** Every integer option drops its leading zeros. The others are refused.

**Test.** `test_options_are_obeyed_or_refused`.

**Cost.** Hexadecimal, which no document offered, is refused.
