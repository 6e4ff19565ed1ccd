# A test flipped a pointer beside the panels

Found by the whole suite.

**How it showed.** In `test_bits_flipped_in_the_panels_in_memory_never_give_a_wrong_answer`, a worker died. The kernel's log had a read of 0x3ffffff8 in libc, as `free(0x40000000)` makes.

**Cause.** The test flips bit 30 of words that also occur in the stored panels, in pages that are nine tenths such words. Zero is one of them, so it could hit a null pointer in the rest of the page. We infer that from the address, and did not reproduce it.

**Fix.** It flips as many words as before, and no zero.

**Test.** That test.

**Cost.** None.
