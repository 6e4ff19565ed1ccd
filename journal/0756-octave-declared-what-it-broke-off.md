# Octave declared the rows of a call that broke off

**Found by** a tester of the clients.

**How it showed.** `farsolve(A, b, 'id', ...)` failed after its first block. Other rows were uploaded under the id, and `commit` solved the mixture with exit 0: [bug 13](0613-an-abandoned-uploads-rows-filled-the-gaps.md) again.

**Cause.** The clean-up closes the handle, and closing says that the share is finished. So it did in C, after a block that was refused.

**Fix.** The gateway breaks the share off before it closes. In C, a share whose last block was refused counts as broken off.

**Test.** `test_the_rows_of_a_call_that_broke_off_in_octave_fill_no_gap`. **Cost:** none.

## What a second tester found

Only a refused *number* broke the share off, and not a block of the wrong place, type or shape. Now any refusal does: `test_a_share_whose_last_block_did_not_fit_fills_no_gap`.
