# A program waited in silence for its own pins

**Found by** an independent check of [2004](2004-pgesv-kept-only-a-cache.md), whose fix had brought the wait to `p?gesv`.

**Cause.** The library waited for room inside one call, and nothing told that wait from one for other jobs.

**Fix.** The service says when neither a job's end nor an eviction would make room. A stand-in's call returns instead of waiting, and the stand-in says why, and asks again.
If pins fill the disks or the quota, it unpins the oldest matrix of a `?gesv` that has not been used since. If there is none, it fails after 12 s, and leaves A as it was.

An independent check of this fix found that a program with one tiny matrix failed for another user's pin of 30 s. Its own pins must now come to a quarter of A. With more, another's short pin can still fail it.

**Tests.** `test_a_program_with_a_tiny_pin_waits_for_anothers_to_end`, `test_a_loop_of_pdgesv_over_arrays_that_it_keeps_goes_on`, and `test_a_program_whose_own_pins_fill_the_disks_is_told_so`.

**Cost.** On full disks each such call waits some seconds. A later `?getrs` on a matrix that gave way and was evicted fails, with NaNs.
