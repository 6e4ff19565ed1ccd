# A test took its baseline after the panels were written

Found by a run of the suite at a load of 140.

**How it showed.** `test_bits_flipped_in_the_panels_in_memory_never_give_a_wrong_answer` found no page to damage.

**Cause.** The test was wrong. It took for panels whatever the disks gained after it had seen the job running. Factoring lasts a second, and the test was two seconds late, so the disks gained no panel.
A delay of 2.5 s at that place makes it fail in the same way on a quiet machine.

**Fix.** It takes the segments of the job's bucket of panels, whenever they were written. Its workload, seed, faults and assertions are the same, and it passes with that delay too.
