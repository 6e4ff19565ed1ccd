# x replaced a raw matrix that had a header

Found by an independent check of [2055](2055-x-replaced-inputs-that-the-command-had-not-been-given.md).

**How it showed.** `result ID -o A.bin` succeeded if the file had points before A, or loads after it.

**Cause.** The guard wanted the size of n² entries, give or take Fortran's markers.

**Fix.** Any raw file with room for n² floats is kept.

**Test.** `test_x_replaces_an_earlier_x_of_any_shape_but_no_matrix`.

**Cost.** An earlier raw x of that size, as with n/2 load cases, must be removed first.
