# A masked entry in nested lists was taken for 0

Found by an independent tester.

**How it showed.** Python solved `[list(row) for row in Z]`, of a complex masked array, with 0 in place of the masked entry. Real lists were refused, for a NaN.

**Cause.** The client looked for masks one level deep, and numpy turns its masked constant into 0j.

**Fix.** It looks through as many levels as the array has dimensions, in A, b and blocks of rows.

**Test.** `test_a_masked_entry_is_refused_in_nested_lists`.

**Cost.** One more pass over nested lists.
