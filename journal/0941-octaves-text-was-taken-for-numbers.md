# Octave's text was taken for numbers

Found by an independent tester.

**How it showed.** A file from `save -hdf5` with K, f and a title was refused as ambiguous. With square loads and a matrix of n labels, both clients returned the x for the labels' character codes.

**Cause.** Octave stores text as 8-bit integers, and says so only in a dataset `type` beside them. The clients knew only MATLAB's marks.

**Fix.** Both read that type. Text does not count in a guess, and is refused if it is named, also through a link.
So are the two integers that Octave stores as the size of a cell or of an empty matrix, which could pass for b if n is 2.

**Test.** `test_octaves_text_is_not_taken_for_numbers`, on files that Octave writes.

**Cost.** None.

**What an independent attack found.** A looping link elsewhere in the file then stopped Python from reading a named dataset. It is mended: `test_a_looping_link_elsewhere_in_a_file_hinders_no_named_dataset`.
