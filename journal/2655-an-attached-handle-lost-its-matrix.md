# An attached handle lost its matrix

**Found by** an independent check of the clients. A program solved through `lu_attach` until `keep` was over, and the matrix went.

**Cause.** Only the handle that had factored took a lease.

**Fix.** An attached handle takes one too: in Python at once, and in C, Fortran and Octave with its first solve. If it lives for three seconds and finds the matrix pinned, it renews the pin, for ten minutes at a time. A cache stays a cache, and a reader cannot pin.

**Left.** The job has one flag for all its holders, so the first to end clears it. Another that stands still beyond the pin then loses the matrix. We tried never to clear it, but then a sole holder's matrix outlives its `keep`. [2461](2461-one-holders-exit-evicted-anothers-matrix.md) has the pin name its holders.

**Tests.** `test_an_attached_handle_renews_the_pin_that_it_finds`.

**Cost.** A thread for each such handle, and up to ten more minutes of the pin.
