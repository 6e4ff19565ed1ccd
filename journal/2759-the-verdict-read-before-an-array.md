# The verdict read before an array

Found by the simulation under the sanitizers, with seed 19 of the rivals for one id.

**How it showed.** An assertion of the standard library in `chance_of_at_least`.

**Cause.** If no two rows had the same sum, it was asked for the chance of at least −1, and read the eight bytes before its table. The other half of that test is then false, so no verdict depended on it.

**Fix.** The count is at least 0.

**Test.** `test_no_rival_meets_a_stale_reference`, which failed.

**Cost.** None.
