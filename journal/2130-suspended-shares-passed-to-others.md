# Suspended shares passed to other numbers and other users

**Found by** reading, in an independent check of [2100](2100-a-forced-recovery-revived-access.md), and then shown in the simulation.

**How it showed.** While a forced recovery had a share suspended, an anonymous sender reopened its upload, or another sender was admitted under its id. The import then resumed the share, for the newcomer's numbers. And if its reader had never had a token and was removed, a new user could take the name.

**Cause.** These three guards looked only at the readers in force.

**Fix.** They count the suspended readers too. So do two more places, changed by reading and without a test: the check that an `unshare` still stands when it is put on record, and the note that an expired upload leaves on full disks.

**Left.** A suspended share ends if its admitted sender opens the upload, or the job is unbound, before the import. The import could not match an `unshare` to it then, so the owner has to share again.

**Tests.** `AfterOutages.ASuspendedShare*`.

**Cost.** One copy of the job in memory for such an opening. It was not timed.
