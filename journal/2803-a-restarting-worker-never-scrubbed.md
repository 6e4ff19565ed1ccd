# A worker that kept restarting never scrubbed

**Found by** reading ([2625](2625-a-restarting-worker-never-scrubs.md)).

**How it showed.** A worker that was restarted every four minutes never found a flipped bit.

**Cause.** Each start began with the rest between two passes.

**Fix.** A start with stored data writes the bookmark, and one that finds a bookmark rests for only ten seconds.

**Test.** `Scrubbing.BeginsOnAWorkerThatNeverRunsForFiveMinutes`.

**Cost.** One page on the disk until the pass has ended.
