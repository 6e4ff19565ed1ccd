# A flipped bit in one audit log

Found by the review of 0cc5034.

**How it showed.** One bit in the name of a field, on one worker's disk, made `farsolve audit` fail through every worker. A bit in a value would have shown an entry that never was.

**Cause.** The lines had no checksum, and any line with a time was passed on.

**Fix.** Each line of the audit log and of the jobs' logs ends in a field `checksum`. A line that fails it is skipped, and its copy at another site is shown.
Older lines have none, and are shown if they have exactly the right fields and types. A damaged seal is a field too many, so it cannot pass for an older line.

**Test.** `AuditLog.ShowsNoLineAlteredWhicheverBitFlips` tries every bit of a line.

**Cost.** 31 bytes a line, so a ring holds about a tenth fewer entries.

**What an independent attack found.** Nothing. The test fails without the fix, and the lines of both earlier releases have exactly the fields that are asked for.
