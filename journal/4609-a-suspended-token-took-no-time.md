# A suspended token could not be confirmed for a time

**Found by** an independent test of the runbook.

**How it showed.** After a forced recovery, `token renew --expires 90d` exited with 2 for a token without an expiry, and left it suspended.

**Cause.** A token's life may only grow, so that an old copy of the users gives it no longer one. That was checked for a suspended token too.

**Fix.** A suspended token takes any time. Every older copy of it is suspended, or is suspended when it is read.

**Test.** `ASuspendedToken.IsConfirmedForAnyTimeAndOnlyMadeLongerAfterThat`.

**Cost.** None.
