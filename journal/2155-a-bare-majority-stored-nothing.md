# A bare majority stored nothing

**Found by** reading the promises against the requirements.

**How it showed.** With 125 to 127 of 256 workers down, submissions were refused and answers waited.

**Cause.** A block's fragments were all made at once, so a code of over 512 MiB was refused.

**Fix.** They are made in turn, 128 MiB at a time, and any number above a minority can store. So a site may have half of the workers in a cluster of any size.

**Test.** `BareMajority`. `ManyWorkersThatAreToStop` has the new limits.

**Cost.** With 129 of 256 live, a block takes 64 times its size, until [trimming](2151-the-room-that-repair-took-never-came-back.md). No code that outlives 127 more can take less.
