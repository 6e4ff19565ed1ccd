# An outage counted against imported pins

**Found by** an independent check of the operator's tools.

**How it showed.** After a power cut that outlasted a pin, a forced recovery and an import, the pinned matrix was erased.

**Cause.** An outage was made up for once, and only for the jobs that the table then had.

**Fix.** An import lengthens the pins of the jobs that it adds, by the time since their workers last served, and puts that on record.

**Left.** A renewal that only those workers knew, of a job that the cluster has, is not lengthened.

**Test.** `ReturningWorkers.BringBackAPin*`.

**Cost.** One more request to the voters for each imported job.
