# Tombstones were not counted

A tester of the operator's tools found this.

**How it showed.** With only deleted jobs in the store, `may-stop` let one disk after another be replaced at once. After a later loss of the voters, the deleted ids took other data and gave another x.

**Cause.** The list of what must exist left out the records of deleted jobs and of cancelled uploads, and nothing wrote a record a second time.

**Fix.** They are on the list, so `may-stop`, `cluster` and the end of `joining` wait for their repair. A scanner asks about 64 of them in each call, since they pile up for ever.
One that is lost counts as under-protected and not as unreadable, so it does not hold `may-stop` up. The coordinator looks for such within 30 s of each change to the workers or their disks, and writes them again from the job table.

**Tests.** `SpentIds.*`, which fail without the fix. `ManyJobs.AWorkerMayStopAlthoughTheJobTableTakesLongToRead` still holds. One test of `ShownProtection` expected no block after a deletion, and now expects the tombstone.
The case that showed it now holds, and `may-stop --wait` still answers within 30 s with 33,000 deleted jobs.

**Cost.** `cluster` counts a block for each deleted job. Replacing disks now waits for the repair of all tombstones. After each change, the scanners and the coordinator each call every worker once for every 64 of them.

**Attacked** by a tester: it held on a real cluster.
