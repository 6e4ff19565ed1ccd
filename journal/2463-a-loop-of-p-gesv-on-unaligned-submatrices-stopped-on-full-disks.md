# A loop of p?gesv on unaligned submatrices stopped on full disks

Found by an independent reading of [2651](2651-earlier-matrices-gave-way.md), whose fix caused it.

**How it showed.** That fix had changed a test to an aligned layout. With the former one, ScaLAPACK's own routine was given arguments that it refuses.

**Cause.** Our routines take more layouts than ScaLAPACK's.

**Fix.** Only aligned calls are passed on. Otherwise the earlier matrices become caches, as before, unless the program has called `p?getrf`: then the call fails, and leaves A.

**Test.** `test_a_loop_of_pdgesv_over_arrays_that_it_keeps_goes_on` has both layouts.

**Cost.** In such a layout, a later `p?getrs` can still find its matrix evicted.
