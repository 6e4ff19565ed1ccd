# An import resumed an upload's ended share

**Found by** a test for what [2130](2130-suspended-shares-passed-to-others.md) had left.

**How it showed.** A share of an open upload was ended, and a forced recovery did without all who knew. The import resumed it. And a suspended share ended if its admitted sender opened the upload first.

**Cause.** The import compared shares only for committed jobs, and only under the job's present subject.

**Fix.** It compares them for open uploads too, and under any subject. Suspended readers pass to the admitted sender's upload as the others do.

**Left.** A suspended share still ends if the job loses its input before the import. Over sixteen `unshare`s on full disks stay as in [2105](2105-an-unshare-on-full-disks-ended-other-shares.md): any room that is set aside is bounded. `IsExpectedToFailToKnowTheReaders*` shows that the seventeenth, which is not confirmed, can also be undone.

**Tests.** `ReturningWorkers.ResumeNoShareOfAnOpenUpload*`, `ResumeTheSharesOfAnUpload*`.

**Cost.** None.
