# Octave rounded long integers

Found in a review of the clients.

**How it showed.** `farsolve(A, b)` solved for 2⁵³ where an `int64` entry was 2⁵³ + 1, and said nothing. The command line refuses such integers. Python rounds them, as [its page](../docs/libraries.md#python) says; no page said so of Octave.

**Cause.** `farsolve.m` converted with `double`, and did not compare.

**Fix.** It refuses integers that the conversion changes, in A, in b and in the rows that a function returns.

**Test.** `test_octave_refuses_integers_that_a_double_cannot_hold`.

**Cost.** Whoever wants them rounded calls `double` first.

**What an independent attack found.** The least int64 was refused too, and a refusal left its upload behind. Both are mended: `test_octave_takes_the_least_integer_and_leaves_no_upload_of_a_refused_one`.
