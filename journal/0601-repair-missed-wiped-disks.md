# Repair missed wiped disks

Found by the review of 0cc5034.

**How it showed.** Two workers of eight came back empty while a repair scanner was paused, or while the voters had no quorum. `cluster` and `may-stop`
gave an all-clear, and the next minority took published results.

**Cause.** A start was a message, sent once to the scanners that were listed as live, or to nobody. A scanner that had been away saw the same membership as before.
And the figures were a memory of the last inventory, so for some seconds they counted any lost disk ([0328](0328-a-false-all-clear.md)).

**Fix.**
- A worker's record in etcd has a *disk mark*. It draws a new one when it starts, when it finds itself listed as down, and when it has lost a piece. The marks are
  part of the membership's hash, so a scanner finds the change whenever it next reads the registry. The message is gone.
- `cluster`, `may-stop` and `doctor` begin with a roll call. Each live worker tries its disk, checks that its files are still there, and answers with a mark that its
  inventory reports carry too. A changed mark outdates the inventories, and a worker that does not answer is not counted. Workers also look for their files every 15 s,
  so a disk that is emptied under a running process is repaired.

**Why the simulation missed it.** It never lost more than one minority in a run, so it needed no repair, and it only asked whether the figures were complete.
`ASecondMinorityTakesNothingAfterAnAllClear` loses disks during a pause, a cut or an outage, and wipes as many more as the first all-clear allows. The old code loses a result in 29 of its first 60 seeds.

**Tests.** That one, and `ShownProtection.NeverCountsADiskThatWasLostBeforeTheQuestion`.

**Cost.** One or two writes to etcd for each start. A scan of all buckets after a damaged piece. One call to every worker for each `cluster`, which waits up to 3 s for
one that is silent, and then says "still counting" unless there is parity to spare. New fields in the worker's record and in the store's messages.
The dashboard and the metrics make no roll call, since every worker may be asked for them all the time.

**What an independent attack found.** Two ways past the roll call. If a file was deleted or cut short under a running worker, the next append gave it its length again, and the
zeros before it counted as pieces. An append now reads back the start of the record before it, beside its fsync, and a hole has the whole file checked. That costs one small read for each append.
Test: `LocalStore.NoticesALostFileThatALaterPieceHasGivenItsLengthAgain`. The other is [0740](0740-one-disk-counted-as-two.md).
