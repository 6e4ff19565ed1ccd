# A common factor above b was skipped as a heading

Found by an independent check of the clients.

**How it showed.** b was pasted as MATLAB shows it, under the line `1.0e+03 *`. x was a thousandth of the true one, with exit 0.

**Cause.** The star is a word, so the line was a heading.

**Fix.** A line above the numbers that ends in a number and `*` or `×` is refused with the cause, and so is Octave's "Common scale factor". A second check showed that the first fix knew only one spelling. Applying the factor would solve for four digits that the user never chose to round to.

**Test.** `Tables.ACommonFactorIsNoHeading`, seen to fail.

**Cost.** None.
