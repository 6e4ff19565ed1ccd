# The soak excused any checkpoint after a rollback

**Found by** an independent check of the tests.

**How it showed.** Two faults counted as a loss of all the voters' disks.

**Cause.** The voters that start first in them have old databases.

**Fix.** The rule now excuses only checkpoints that were seen after those were copied, and compares each view with all earlier ones. The soak itself was not run again.

**Tests.** `test_rolled_back_voters_excuse_only_the_checkpoints_that_their_copies_lack`.

**Cost.** None.
