# A first parameter of asterisks was taken for a heading

Found by an independent check of the clients.

**How it showed.** A sweep dropped a first line of `***`, which Fortran prints for a number that does not fit, or of `'1.5'`.

**Cause.** Neither counted as a number or a missing one.

**Fix.** Both do, so the line is doubtful.

**Test.** `test_a_sweep_has_all_its_parameters_and_no_others`.

**Cost.** A rule of asterisks above a list needs `#`.
