# One holder's exit evicted another's matrix

Found by an independent check of the clients.

**How it showed.** Two programs held one named matrix. One was suspended for longer than `keep`, and the other ended meanwhile. The first then found its matrix gone, on empty disks.

**Cause.** `held` was one flag for the job.

**Fix.** The pin lists its holders, and the matrix is held until each has left.

**Test.** `test_one_holders_end_leaves_a_named_matrix_to_another_that_stands_still`.

**Cost.** Up to 136 bytes in a job's record. After a holder's crash, or with over 16 at once, the matrix stays for as long as there is room.
