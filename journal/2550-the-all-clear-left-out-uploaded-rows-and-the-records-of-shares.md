# The all-clear left out uploaded rows and the records of shares

**Found by** reading, and by an independent check of the core.

**How it showed.** A sender uploaded its rows and left. Three disks of eight were wiped, `cluster` said that any three may be lost, and three more took half of the rows. Likewise it said "any 7" while the record of an `unshare` lay on five disks, and the share came back.

**Cause.** The figures counted only blocks that the job table names. Nothing names an open upload's parts, or the records of shares.

**Fix.** Both are counted as they are found. For an issued run, a part is weak if two inventories say so and no worker was putting it in between, so an upload under way raises no alarm. Its repair scanner is told.

**Tests.** `LeavingWithFlushedColumns.ThatMakeWholePartsHoldsBackTheAllClearToo`, `…RaisesNoAlarmForPartsThatAreStillBeingStored`, `LostKnowledge.TheFiguresOfProtectionCountTheRecordOfAnUnshare`.

**Cost.** Each reading takes one inventory for each open issued run whose senders may leave. `may-stop` and newcomers wait for its repair. Not timed.

**Left.** b, a patch and a model come from the client that commits, which sends them again, so they are not counted before that. Nor are the shares of a job that has no record yet.
What is lost for good is not shown as unreadable. Too few fragments of a stripe look like the remains of one that was dropped, or never confirmed, and a false page for lost data is no better. Telling them apart takes a durable mark on every worker at each stripe's start and end. It needs a fault beyond the covered ones, and the commit names the gap. The expected failure is `FlushedColumns.TheCountIsExpectedToFail…`.
