# An import deleted the cluster's own job

**Found by** an independent check of `recover`.

**How it showed.** After a forced recovery, a user submitted the same system under an id that had come free. The imported workers knew a deletion of the old job, which deleted the new one.

**Cause.** An import made every void record count, and a tombstone continues any job with the same input.

**Fix.** `import.cpp` alone decides which of the unlisted records count: those of a free id, and the acknowledgement or x of the very job that the cluster has. Everything else is a reported conflict.
A rival used to lose its matrix at once, and its x with the other job. It is now entered as the first admin's, under a new id, with copies of its x and b.

A record that a frozen worker wrote late can still be imported under a free id, or be kept as a rival. Nothing tells it from a confirmed one, and it now changes no job.

**Tests.** `AnImport.DeletesNoJobOfTheClusterAndReportsThat`, `AnImport.KeepsARivalsResultAndPinUnderANewId`.

**Cost.** The cluster pauses while the rivals' x and b are copied, and such an import needs room for them. A deletion that only the imported workers know must be repeated.
