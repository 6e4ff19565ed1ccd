# An audit entry was never copied after a cut

**Found by** `test_tokens_outlive_a_lost_quorum_and_the_loss_of_all_voters`, which failed now and then.

**How it showed.** A request was logged just before its worker's site was cut off. The cut healed, the worker's disk was lost later, and the entry was gone.

**Cause.** A copy was offered once, to four keepers, and then forgotten. The handover after a loss did not make up for it: a worker that is cut off sees nobody go. So every entry made during a cut, such as each refusal, had only one copy for good.

**Wrong guess.** That it was the half second which a crash may lose, so the test was made to wait for the copy before the cut. That hid the bug. It now waits after the healing.

**Fix.** Lines that no other site has taken are kept, up to a file's worth of each ring, and offered again every 5 s. A restart forgets them, but begins with a handover.
Handing over the whole ring instead would need no buffer. But that is content with an heir at the same site, which is all that a worker behind a cut can reach.

**Test.** `AuditHandover.IsCopiedOnceASiteThatWasCutOffIsBack`.

**Cost.** Up to 512 KiB of memory for each ring while no other site takes copies.
