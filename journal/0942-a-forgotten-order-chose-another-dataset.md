# A forgotten order chose another dataset

Found by an independent tester. It is what [0993](0993-a-share-was-taken-from-another-dataset.md) left.

**How it showed.** Files held rows of K as Fortran writes them, n × k to HDF5, beside a square M. Without `order=F` or a name, `upload` sent M's rows, and x was M's.

**Cause.** A dataset whose other side is n did not count in the guess.

**Fix.** In both clients it counts, unless the order is given, or known from MATLAB's or Octave's marks. The refusal asks for the name.

**Test.** `test_no_rows_are_guessed_beside_those_that_another_order_would_give`.

**Cost.** To upload K from a plain HDF5 file that also has n × k loads, give its name or its order.
