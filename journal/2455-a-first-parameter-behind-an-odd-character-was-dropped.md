# A first parameter behind an odd character was dropped

Found by an independent check of [2357](2357-a-first-parameter-of-asterisks-was-taken-for-a-heading.md).

**How it showed.** A sweep took its first line for a heading if the number had an en dash, an invisible character or `=` before it. x-0000.npy then answered the second parameter.

**Cause.** Only a list of known signs could stand before a number.

**Fix.** The list is gone: a cell may be a number if a digit comes before any of the letters A to Z. So may what follows `=` on a line that ends in a comma. Such a first line is refused.

**Test.** `test_a_sweep_has_all_its_parameters_and_no_others`.

**Cost.** A heading such as ω1 needs a `#` before it.
