# A harmless first load cleared a rounded matrix

**Found by** an independent check of [2850](2850-the-real-librarys-x-gets-the-verdict.md). After `?gesv` with b = 0, a `?getrs` gave an x that was 480% off.

**Cause.** A's digits were judged only for the first call's loads, and are gone afterwards.

**Fix.** `?gesv` also tries a random load, as `?getrf` does. If that is refused, its own x is returned, but later solves are refused.

**Test.** `test_a_harmless_first_load_does_not_clear_a_rounded_matrix`.

**Cost.** One more verdict in that call. Later loads that would be harmless too are refused with the others.
