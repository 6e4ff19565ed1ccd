# An unshare on full disks ended other shares

**Replaced in part:** [3501](3501-the-record-of-shares-is-never-erased.md) never erases the record of shares.

**Found by** reading.

**How it showed.** If the voters were then lost, the job's other shares and its renewed pin went too.

**Cause.** With no room for a new record, the old one was erased.

**Fix.** The ended share goes into the workers' standings, which have room of their own. The last spare pages would have been simpler, but `delete` needs them.

**Left.** Past sixteen such shares at once, the record is still erased.

**Tests.** `LostKnowledge.AnUnshareOnFullDisks*`.

**Cost.** None otherwise.
