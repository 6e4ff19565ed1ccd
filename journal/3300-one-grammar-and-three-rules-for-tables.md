# One grammar and three rules for tables

**Found by** an independent check, with exit 0 each time. A sweep lost its first parameter if that had the label `12" pile`, or a line break in quotes. pandas' heading `0,1,2,3` became a column of a patch. Node numbers without order were solved as loads. A vector `frequencies` was taken for b beside loads named `K`.

**Cause.** Each earlier fix had added a test for one role and order, and the next check found its mirror image. A quote or a bracket anywhere in a cell swallowed the rest of the line, and a line without numbers in the chosen columns was a heading. The reader did not know a patch's rows from its columns, nor indices from parameters.

**Decision.** The three rules in `client/formats/table.hpp`. The reader is told the role, and `check_open_sides` derives from role and order which side of the table n fixes. That side needs no test. The other is tested for headings and labels with one predicate, `Numbering`, whether it runs across or down. `skip=` is new, so that a file need not be edited to settle a doubt.

| option | why not |
|---|---|
| libcsv, libfccp | Judged by their documents, not tried. Neither keeps Fortran's `(1.5,-2)` together, joins runs of spaces, or knows comments; libfccp fixes the number of columns at compile time and has no line breaks in quotes. The tokenizer has 30 lines |
| Refuse every skipped line that has a digit | It refuses titles such as `Modes of dam 2`. A number counts if it is a cell, begins the line, or is a fraction just above the rows |
| Refuse a first index of 0 | Patches of row 0 are ordinary, and the patch's entries show how many indices there are |
| Refuse a b that begins with `0` | So do most loads. n shows the heading |
| Refuse text without a last newline | Editors write it, and a cut inside a typed number stays invisible only there |
| Always ask for b's name beside a square | `K` with `f`, and `A` with `b`, have no second plausible reading. One such name alone no longer decides |

**Deleted guesses.** That node numbers are sorted, or so dense that loads would have repeated. That a leading `0` is a parameter if it is in step with the rest: pandas writes `[0.25, 0.5]` as `0`, `0.25`, `0.5`. The lists of names that look like a matrix or like loads.

**Cost.** Sound files that need one option now: several load cases whose first is three or more whole numbers that all differ, none negative; parameters that begin with a bare `0`; a dataset for b whose name says nothing, beside a square; scales or parameters beside any other array. Read now, and refused before: R's `write.table`, an A under pandas' heading, the indices `0,1,2` on one line, and load cases on lines whose first entries rise.

**Still read as data:** a column of coordinates, node numbers that repeat irregularly under no heading that says so, and the index 0 before parameters on a single line without a heading. Sound files look the same.

**Tests.** `Tables.*` in `file_dialects_test.cpp`, and `test_doubtful_files.py`.

**Variants.** 317 resaved copies of nine samples, over all roles, found three more: a first parameter in full-width digits was dropped, a last line `Total` was swept, and `sway;2,5` under `mode;f` was refused as ambiguous with `columns=2`. All three are mended. An empty line in a list is still skipped, though a spreadsheet writes an empty cell of a single column so.
