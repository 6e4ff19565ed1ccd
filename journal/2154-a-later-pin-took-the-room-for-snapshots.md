# A later pin took the room for snapshots

**Found by** an independent check of the ledger ([1745](1745-an-independent-check-of-the-ledger-and-the-promises.md)), by reading.

**How it showed.** A pin was granted room that left a committed long job none for its snapshots.

**Cause.** The ledger keeps nothing for the job whose turn is last, since all others have given their room back by then. A pin gives none back. Pinning a cache did not ask the ledger at all.

**Fix.** A claim says that it pins, and must then leave every committed long job its room to go dense. A new pin of a cache is held to the same. A first version left room for open uploads too, and two that pin then waited for each other for good.

**Test.** `Ledger.KeepsTheSnapshotsRoomFromALaterPin` and `APinBesideALongJob`.

**Cost.** On short disks a pin waits for the long job, and may have to send its matrix twice. A job that finds the disks pinned full already still goes ahead without snapshots.
