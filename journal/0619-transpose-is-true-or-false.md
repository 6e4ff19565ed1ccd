# Python's `transpose` is True or False

Found by the review of 0cc5034.

**How it showed.** `transpose="N"` transposed, and `"C"` did not conjugate.

**Cause.** The package took `bool()` of whatever it was given, while C, Fortran and MATLAB take letters.

**Fix.** `transpose` and `conjugate` take only True, False, 0, 1 or None. The other libraries already refused all but N, T and C. It costs nothing.

**Test.** `test_a_transposition_that_is_not_true_or_false_is_refused` in `test_python.py`.
