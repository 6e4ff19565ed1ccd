# A loop of p?gesv on unaligned submatrices unpinned the earlier ones

**Left open** in [2463](2463-a-loop-of-p-gesv-on-unaligned-submatrices-stopped-on-full-disks.md). A later `p?getrs` could find the only copy evicted.

**Cause.** ScaLAPACK's own routines refuse such layouts, so only unpinning made room.

**Fix.** They now work on [a copy](2850-the-real-librarys-x-gets-the-verdict.md), which `p?geadd` puts into a layout that they take. No pin gives way.

**Tests.** `test_scalapack_judges_every_matrix_and_keeps_its_pins_in_any_layout`. `test_a_loop_of_pdgesv_over_arrays_that_it_keeps_goes_on` expected the message about unpinning, and now expects the real library.

**Cost.** That of the copy.
