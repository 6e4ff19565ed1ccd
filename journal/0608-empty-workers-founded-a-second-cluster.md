# Empty workers founded a second cluster

Found by the review of 0cc5034.

**How it showed.** With `founding_workers` left out of a file written by hand, three wiped workers and rebuilt voters solved other data under an old id.
`farsolve recover` then kept that second result, and said nothing.

**Cause.** The default, 0, meant that one worker was enough. Recovery read one record of each id, and left alone any job in the table that had ended.

**Fix.** With 0, a worker joins a cluster but never founds one, and tells clients which setting is missing. Recovery reads every record of an id, and follows them in the order
in which they were made. One that does not continue the first is overruled, as is the table, and `recover` names the id.

**Tests.** `WithoutFoundingWorkersNobodyTakesTheClusterForNew` and `RecoveryKeepsTheFirstOfTwoResultsAndReportsTheOther`. The simulation missed it because it always sets a majority.

**Cost.** A new cluster whose files are written by hand must have the setting. Recovery reads two or three records for each job, side by side, where it read one. Its reply has `conflicts`.

**What an independent attack found.** Nothing. It followed the upgrade with the setting left out, the order of conflicting records, and `recover` on a healthy cluster through the code.
