# Drains and removals at once passed the guard

**Found by** an independent check of the operator's tools.

**How it showed.** Three removals at once left one site too large, and no job was taken. Four drains at once left one site.

**Cause.** The guard read all workers, and the write was conditional only on the leaver's own record.

**Fix.** The guard runs inside the loop of the write, which is now conditional on the revision of the whole registry.

`drain --undo` needs no guard. New jobs are judged by all workers that are not removed, and it does not change those.

**Test.** `Leaving.ByDrainsAtOnceDoesNotGetPastTheGuard` and `LeavingSitesOfFour`.

**Cost.** One more read for each change.
