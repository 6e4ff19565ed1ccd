# The matrices of earlier `?gesv` calls gave way on full disks

**Caused by** [2305](2305-a-program-waited-for-its-own-pins.md). A later `?getrs` could find the only copy gone, and `?getrf` failed where it had no such matrix to unpin.

**Cause.** We chose between losing the old matrix and failing the new call. But the program still has the new A, and a library that factors it.

**Fix.** No pin gives way. If the program's own pins help to fill the disks or the quota, the real routine takes the call. So another user's pin cannot fail it either. The wait that shows this is not repeated until one of the program's pins has ended.

A static ScaLAPACK has no routine behind ours. If no symbol of the program is `p?getrs`, nothing in it can use the matrices, and they become caches. Otherwise the call fails, and leaves A.

**Not chosen.** A copy of each A on the caller's disk, which may be smaller than the cluster's.

**Tests.** `test_a_program_whose_own_pins_leave_no_room_goes_on_and_loses_no_matrix`, `test_a_loop_of_pdgesv_over_arrays_that_it_keeps_goes_on`, and one that hides the shared ScaLAPACK, since Debian has no static one.

**Cost.** Such a call takes as long as without us. It has LAPACK's result and no verdict, and ScaLAPACK's rules for the layout.
