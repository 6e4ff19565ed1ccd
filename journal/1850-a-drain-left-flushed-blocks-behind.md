# A drain left flushed blocks behind

**Found by** an independent check of the operator's tools.

**How it showed.** Half of A's columns were flushed, two workers of eight were drained and removed, and the commit found entries missing.

**Cause.** Pieces smaller than a part wait on two workers, outside the store. Repair, drains and `may-stop` looked only at the store.

**Fix.** `PieceKeeper` is their repair. A worker asks the others which of its pieces they have, and copies the rest: to one worker that stays before `may-stop` says yes, to two before it is drained,
and after any worker has gone or restarted. A draining worker confirms no more pieces. Nothing lists the pieces that an upload should have, so while such an upload is open, `remove` and `may-stop` refuse workers that are down,
unless etcd notes that their drains had ended. The first version trusted the flag `draining`, and any single dead worker. An independent check lost blocks through both: by draining the dead, and by wiping the other holder.

**Test.** `LeavingWithFlushedColumns`, in `leaving_test.cpp`.

**Cost.** Nothing without a fault or a drain. After one, a worker that holds pieces makes one call to each other worker, and one for each part.

**Left.** Pieces still have two copies and no parity, so two disks that fail together can take some. The commit then names them. A worker of an earlier release cannot be asked, and `may-stop` lets it go for its upgrade.
