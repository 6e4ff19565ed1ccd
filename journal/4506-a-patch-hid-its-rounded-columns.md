# A patch hid its rounded columns

**Found by** an independent test of the verdict.

**How it showed.** Columns of four digits were refused alone, and solved beside exact rows, with an x that was seven times its size off.

**Cause.** The commit counted the digits of the first 65,536 numbers of the patch's first part. The rows come first.

**Fix.** It counts the rows and the columns apart, in stretches of that length, and takes the worst. It reads up to four parts of each, and up to four stretches of a part, evenly spread. So it sees every number of a side that has up to 262,144.

**Test.** `test_exact_lines_of_a_patch_do_not_hide_its_rounded_columns`.

**Cost.** Up to eight parts are read in place of one, and only if some part looked rounded on arrival. Not measured.

**Left.** A larger patch is sampled, and a stretch counts only if most of its numbers are short.
