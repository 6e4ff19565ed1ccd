# Two hangs of the stand-ins

**Found by** an independent test of the stand-ins.

**A forked child** could hang in a `dgetrs` of order 3. After any failed factorisation every call takes the table's lock, and a child could inherit it locked. A fork now takes that lock first.
The test is `test_a_child_that_is_forked_beside_small_solves_finds_nothing_locked`.

**A loop of `pdgesv` with `FARSOLVE_KEEP=7d`** filled the disks with its own pins, and waited for them. A matrix left the table when its NaNs were overwritten, but its pin stayed, and so passed for another program's.
The stand-in now remembers those jobs. When room is short, it asks which are pinned for over ten more minutes, and counts those as its own. So the call fails with INFO = −1000 and leaves A, while a loop with a short `keep` still waits and goes on.
The test is `test_a_loop_of_pdgesv_does_not_wait_for_pins_that_it_has_asked_to_keep`.

**Cost.** One more request for each `p?gesv` with `FARSOLVE_KEEP`, and some while room is short. They were not timed.
