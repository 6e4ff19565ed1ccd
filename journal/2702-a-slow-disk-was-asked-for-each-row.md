# A slow disk was asked for each row

**Found by** `test_a_running_job_says_what_it_is_doing_and_its_bar_never_falls`, whose limit had been raised from 120 s to 600 ([2256](2256-three-tests-of-jobs-had-been-weakened.md)).

**How it showed.** At a second for each read, the job took 105, 258 and 153 s, though the disks turned slow only late in its compression. Its slowest strip took 29, 192 and 73 s to fetch 0.3 MB.

**Cause.** A scan that copies makes one call for each stretch, so that the processor's cache still has it, and compression's stretch is one row. So a part's first scan made hundreds of calls. Each later one made a call for each run of adjacent rows.

**Fix.** After a read that took over 0.25 s, a scan reads 8 MiB at once. For ten seconds after one run of rows took over 0.5 s, gaps of up to 2 MiB between runs are read through.

With the disks slow from the ordering on, which is the test's worst case and more:

| | the job, in seconds |
|---|---|
| large reads only, and each scan finds the slowness for itself | 189 |
| the disk remembers it, and each request finds for itself whether to skip gaps | 94, 103 |
| both remember | 71, 72 |

**Tests.** That one, with its 120 s, and `LocalStore.DoesNotAskASlowDiskForEachOfManyStretches`.

**Cost.** Two readings of the clock for each read. A slow disk reads more bytes, and each of its scans may take 8 MiB of memory.
