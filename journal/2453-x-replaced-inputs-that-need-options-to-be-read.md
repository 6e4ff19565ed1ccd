# x replaced inputs that need options to be read

Found by an independent check of the clients.

**How it showed.** `result ID -o FILE` wrote over the job's own b or A, in a table with labels or decimal commas. It also replaced the raw A, if x had a quarter or half as many columns.

**Cause.** A table that could not be read counted as free. A raw file passed at any size up to that of a complex x.

**Fix.** A table of several lines is replaced only if it can be read without options, or as x is written. b is looked for under every delimiter and decimal mark. A raw file with room for A must have just the size of this x.

**Test.** `test_x_replaces_no_input_that_needs_options_to_be_read` and `test_a_wide_x_replaces_no_raw_matrix_of_another_size`.

**Cost.** An earlier x in text is parsed more often, which was not timed. One whose first column is 1, 2, 3 and so on looks like numbered rows, and must be removed first.
