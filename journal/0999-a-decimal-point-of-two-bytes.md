# A decimal point of two bytes ended the calling program

Found by an independent tester, on a real cluster.

**How it showed.** After `setlocale` to Pashto, whose decimal point is U+066B, the C library aborted the program at the first reply that had a fraction.

**Cause.** The JSON library replaces a number's point with the first byte of the locale's, calls `strtod`, and asserts that this has read all of it.

**Fix.** The C library's reader keeps the point, and converts in the C locale. It changes no thread's locale, so callbacks keep the caller's. Printing never depended on it.
Like the changes of [0969](0969-a-client-ran-out-of-address-space.md), this applies to version 3.11 of the JSON library, which Debian 12 has.

**Test.** `test_the_callers_decimal_point_changes_no_reply_and_stays_the_callers` builds its own locale with `localedef`. Without the fix, the caller aborts.

**Cost.** None.
