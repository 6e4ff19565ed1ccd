# Old disks joined with void records

**Found by** independent checks of the operator's tools, and a simulated test whose timing had changed.

**How it showed.** An acknowledged job was unknown and could not be imported, in four ways: a given-up disk came back two generations later; empty disks and a dead worker were a majority only together; removed workers started first and founded a generation; wiped workers counted as intact, since an old roster called them new.

**Cause.** A root named workers and not their disks, and did not say whom its founding had heard.

**Fix.** A root lists the unread disks and the absent workers, and later roots keep both (`doubt.cpp`). Empty disks count with the absent. A new worker's empty disk is intact only with that generation's promise.

**Left.** Removed workers that start alone still found, since they cannot know. For members that return during a further founding, see [2131](2131-members-that-returned-during-a-founding-lost-their-jobs.md).

**Tests.** `LostKnowledge.ADiskThatWasGivenUp*`, `MembersKeepTheirJobs*`, `Founding.CountsEmptyDisks*`, `TakesNoWipedDisk*`.

**Cost.** More recoveries need `--force`, or the empty workers' names. The simulation's operator now gives those too; a seed in which 7 of 13 disks were gone had waited for them.
