# `may-stop` took a failed look for a yes

Found by an independent tester, by reading: the two leads of [0975](0975-two-disks-at-once-lose-a-cache.md).

**How it showed.** Only in tests. If the named workers fell silent after the count, or a job's record could not be read just then, no cache was copied and nothing objected.

**Cause.** A worker that did not answer seemed to hold nothing, and a bucket whose retention was unknown was passed over.

**Fix.** `may-stop` objects if one of several named workers misses the listing or an inventory, or if the voters do not answer about a bucket. The next request looks again.

**Tests.** `WorkersThatAreToStop.AreHeldUpIfTheyDoNotSayWhatTheyCache` and `AreHeldUpIfTheRecordOfACacheCannotBeRead`.

**Cost.** A group with a hung worker waits until that one is listed as down. The objection is the one for a copy under way.
