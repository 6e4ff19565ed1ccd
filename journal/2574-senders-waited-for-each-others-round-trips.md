# Senders of one job waited for each other's round trips

**Found by** an independent check of [2557](2557-a-crowd-on-narrow-links-cost-a-small-cluster-its-quorum.md).

**How it showed.** 128 senders through one worker, at 150 ms, took 119 s in place of 21. With `--timeout 60`, 48 failed.

**Cause.** Each held its turn to the end, though it had nothing to write.

**Fix.** A sender gives its turn up as soon as the hint shows the job as it wants it.

**Test.** `AHundredSenders.OfARunThatIsOpenDoNotWaitForEachOthersRoundTrips`.

**Cost.** Their reads overlap again. The run at 6 Mbit/s was not repeated.
