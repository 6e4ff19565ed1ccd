# A Matrix Market file was cut inside its last number

Found by an independent tester.

**How it showed.** With two bytes missing, `1.5e-09` was read as `1.5e-0`, and both clients returned the x of that system.

**Cause.** The end of the file ended a number as well as a newline did.

**Fix.** A number must be followed by white space. No other format is read as text.

**Test.** `test_a_matrix_market_file_that_is_cut_inside_its_last_number_is_refused`.

**Cost.** A whole file without its last newline is refused, and told to add one.
