# Removed workers took a record along

**Found by** an independent check of the operator's tools.

**How it showed.** Three workers of five had a solved job. They were removed while down, the voters lost their disks, and the three returned. The job was unknown, and `--import` did nothing.

**Cause.** A founding trusts that its witnesses meet every set that has confirmed a record. A removal breaks that. The root then named the removed workers as free to join, so their records were void, and there was nobody to import.

**Fix.** A removal marks the worker `may_have_records`. The coordinator at once writes again, from the job table, each record that the store cannot read, and clears the mark once all are protected (`lost_records.cpp`).
Until then a founding counts that worker as absent. If the witnesses are too few on that count, it waits for every member, and gives the removed ones up. So they stay out with their data until they are imported.

**Not built.** Importing a returning worker by itself: the first to return would collect its pieces of a job whose record needs the second.

**Tests.** `RemovedWorkers.*`, `Founding.WaitsForEveryMemberIfRemovedWorkersMayHaveHadTheOtherCopies`.

**Cost.** One inventory of all records after a removal, repeated until repair has ended. It was not timed.
