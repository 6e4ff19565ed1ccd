# Exact entries made the local factors exact

**Found by** an independent check of [2850](2850-the-real-librarys-x-gets-the-verdict.md). With `FARSOLVE_ENTRY_ERROR=0` and no room, `sgetrs` was 130% off.

**Cause.** A later solve counted on the entries' error to cover the factors' own rounding.

**Fix.** It allows for that rounding whatever is stated. So it refuses what it would refuse without the variable.

**Test.** `test_exact_entries_do_not_make_the_factors_exact`.
