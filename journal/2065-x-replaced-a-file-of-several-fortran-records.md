# x replaced a file of several Fortran records

Found by a new independent check of the clients.

**How it showed.** `result -o model.bin:records=1` left only x of a file that had n, A and b.

**Cause.** The check for other contents knew no records.

**Fix.** A raw file with a second record is not replaced.

**Test.** `test_x_replaces_an_earlier_x_of_any_shape_but_no_matrix`.

**Cost.** None.
