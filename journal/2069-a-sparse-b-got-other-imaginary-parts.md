# A sparse b got other imaginary parts

Found by a new independent check of the clients.

**How it showed.** With its real parts stored as uint8, a MAT-file's -310.75i was solved as 202i.

**Cause.** matio casts a sparse matrix's imaginary parts to the type of its real ones.

**Fix.** A complex sparse variable is read only if its real parts are doubles. The message says to save `full(b)`.

**Test.** `test_sparse_imaginary_parts_are_not_cast_to_the_type_of_the_real_ones`.

**Cost.** A sound file with both parts in one integer type is refused too, since matio does not tell the second type.
