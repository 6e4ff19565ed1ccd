# Slow disks counted as hangs

[1750](1750-an-independent-check-of-the-solve-the-upload-and-the-verdict.md) found it. At a second for each read, a low-rank job never recovered from a lost worker.

**Cause.** One piece of work makes many calls to the disk. The detector saw only that it used no CPU for 30 s, and froze the worker.

**Fix.** Each read or write that returns counts as progress. A single call that hangs is found as before.

**Test.** `HangDetector.TakesManySlowCallsToTheDiskForNoHang`. It costs one atomic store for each call.
