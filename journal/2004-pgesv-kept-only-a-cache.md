# `p?gesv` overwrote A and kept only a cache

**Known** from 1100, and shown by an independent check: other jobs pushed the matrix out, and the `p?getrs` that followed had no A anywhere.

**Cause.** The pin was off by default, since it would have outlived the program.

**Fix.** `p?gesv` holds its matrix exactly as `p?getrf` does (2000). `FARSOLVE_KEEP` still states a longer pin, or none.

**Test.** `test_pdgesv_pins_the_matrix_that_it_overwrites_until_the_program_ends`.

**Cost.** The call waits for A's parity, and A counts against the quota while its marks are in memory. `FARSOLVE_KEEP=none` avoids both. It was not timed.

**Open.** An independent check of this fix ran `p?gesv` over more kept arrays than the disks hold. The tenth call waited for room that the program's own pins held, as a `p?getrf` always has.
Unpinning would lose an only copy, so the call should give up. But the client cannot yet tell that wait from one for other users' jobs. `test_a_program_whose_own_pins_fill_the_disks_is_told_so` is expected to fail.
