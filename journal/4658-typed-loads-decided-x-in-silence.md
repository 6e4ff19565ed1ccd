# Loads of two digits decided x in silence

**Found by** the measurements of [3100](3100-what-every-entry-shows-counts.md).
**How it showed.** At a condition of 3·10⁴, loads that were printed with two digits put x 19 times off, with no warning.
**Cause.** They count as typed, and so as exact. They must: a typed load has the same bits.
**Fix.** No refusal is possible, so this is only a warning. If loads of up to three digits are many and differ, x is found for three draws of errors in their last place. If one is half as large as x, x may be nothing but such errors.
*Warning from the digits and the condition alone* was not built: `digits_needed` is over three for nearly every system, so every typed load would get one.
**Test.** `ShortNumbers.OfLoadsThatCountAsTypedGetAWarningOnlyIfTheirRoundingIsMostOfX`.
**Cost.** For such loads, one more solve with the factors, or three if a batch has several. It takes no pass, and was not timed.
