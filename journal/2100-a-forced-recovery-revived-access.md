# A forced recovery revived access

**Found by** an independent check of `recover` ([1807](1807-ended-access-outlived-an-import.md)).

**How it showed.** Between `recover --force` and the import, a revoked token or an ended share worked again.

**Cause.** No disk that was left knew of the end. 1807 argued that the only cure ends all access, the admin's too. But the token that gives the order can be spared, and the rest need only be suspended.

**Fix.** The root now has a *doubt* (`doubt.hpp`). It is in the root, so that a founding that is interrupted or repeated keeps it. A founding that finds an ended share still on record also writes that record again.

An independent check of this fix found three gaps, which are mended: an import resumed the shares of a job that its workers knew as deleted; it ended a share that had been given again; and a suspended admin counted as a way in.

**Left.** A revoked admin's token can itself give the order, since nothing tells it from a sound one.

**Tests.** `LostKnowledge.AForcedRecovery*`, `SuspendedAccess*`, `GivingUpAMinority*`, `AnUnshareOutlives*`, and `test_a_forced_recovery_revives_no_token`.

**Cost.** After such a recovery, users wait for the import or for an admin.
