# Another dataset was taken for A or b

Found by an independent tester.

**How it showed.** A file held the stiffness as a MATLAB cell, or with the shape (1, n, n), beside a mass matrix. With no dataset named, both clients solved with the mass matrix. Beside loads in a cell, or square loads, they took the coordinates for b.

**Cause.** Cells counted as text, and more than two dimensions as nothing. A square dataset never counted as a possible b.

**Fix.** Cells, records and arrays of more dimensions stand in the way of a guess, as sparse matrices do. So do two squares, for b. A file's only square is still held to be its A, as documented, even if A comes from another file.

**Test.** `test_no_dataset_is_guessed_beside_another_that_may_hold_the_numbers`.

**Cost.** More files need their datasets named, such as b beside two square matrices, or either beside a cell.

**Afterwards.** A second independent tester found that Python still passed over a pair of arrays named `real` and `imag`, and now stumbled over a scalar of 128 bits.
Both are mended: `test_python_guesses_no_dataset_beside_a_pair_of_arrays` and `test_a_scalar_that_numpy_cannot_hold_does_not_count_as_a_dataset`. A MATLAB `string` now blocks a guess, since it cannot be told from a table.
