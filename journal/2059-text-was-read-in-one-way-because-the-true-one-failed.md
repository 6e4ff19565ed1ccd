# Text was read in one way because the true one failed

Found by an independent check of the file formats.

**How it showed.** `,800` was 0.8, `100 125 160` one frequency, and pandas' headings a row of a patch. A first line with a remark was dropped, and a last number that was cut short was taken.

**Cause.** A reading that failed was forgotten, though an empty cell or a wrapped line does not make it less likely. And dropping or keeping a first line was held safe since n would show it, which is true only of a whole A and of b by rows.

**Fix.** The reading that succeeds is held against each finer split that has only numbers (`FinerSplit`). Wherever n does not fix the count of lines, the first must be certain. A text that ends without a newline must not end in a number that is shorter than its column's format.

**Test.** `test_doubtful_files.py`, with files that must still be read beside each.

**Cost.** Digits that are grouped by plain spaces in a single column now need `delimiter=`, unless a group begins with a zero. The second pass splits a line up to twice more, until one is no list of numbers that way.

**What is left.** A cut in a column of numbers with no common format gives a file that somebody could have typed. A list of whole parameters under pandas' `0` has the bytes of a list that begins with 0.

A check of this fix found that it refused the parameters 0, 0.25, 0.5. A first value that is in step with the others is now a value.
