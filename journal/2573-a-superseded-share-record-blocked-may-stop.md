# A superseded record of shares blocked may-stop

**Found by** an independent check of the store.

**How it showed.** A worker was down during an `unshare`, and came back to full disks. `cluster` said "any 0" for good.

**Cause.** It had missed the erasure of the earlier record. The figures count every record of shares, and repair had no room to spread that one.

**Fix.** After a change to the workers, if a disk is short, the coordinator erases such records. The latest must be protected, of the same generation, and agree with the job table.

**Test.** `LostKnowledge.ASupersededRecordOfSharesDoesNotLowerTheFiguresOnFullDisks`.

**Cost.** On short disks, an inventory of all records after each change. Not timed.

**Left.** The figures are too low for up to half a minute. A leftover of an earlier generation, which an import may need, still waits for room.
