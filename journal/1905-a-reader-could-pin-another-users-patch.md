# A reader could pin another user's patch

An independent check of shares found it. Bob patched Ann's matrix, and shared that job. Ann's `--keep` on it was accepted, and kept his numbers after he had deleted them.

**Cause.** `check_change` asked only who owns the root.

**Fix.** A pin begins only if every lender of the matrix is the job's owner.

**Test.** `test_a_reader_cannot_pin_a_patch_that_lies_on_the_reader_s_matrix`.

**Cost.** Nobody can pin a matrix of two users' numbers.
