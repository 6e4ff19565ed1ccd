# Lines of missing values vanished

Found by a new independent check of the clients.

**How it showed.** A load case of empty cells, or one that began with `#NV`, was dropped, and x's later columns moved up. So was a sweep's first parameter `NA` or `#DIV/0!`.

**Cause.** They passed for blank lines, comments or headings, where no length shows the loss.

**Fix.** Where n does not fix the count of lines, empty cells between rows are refused, and a missing value counts as a number in a doubtful first line. A word in capitals after `#` is no comment if numbers follow in the next cell.

**Test.** `test_no_load_case_vanishes_from_the_middle_of_a_table`, and `test_a_sweep_has_all_its_parameters_and_no_others`.

**Cost.** None. The words for a missing value are a list, and a lone one that is not on it still passes for a heading.
