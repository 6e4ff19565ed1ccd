# Nothing kept the room that a job was promised

**Found by** the review of 0cc5034. On disks of the documented size, an acknowledged job could not store its x and stayed `running`, or could not recover and was set aside.

**Cause.** Claims decided which upload starts, but no writer was held to them. Repair and snapshots took whatever was free. And the claims did not count what the
survivors of a minority need: they take over its tiles, and store x in a code so fat that each may hold all of it.

**Fix.**

- `node/jobs/promised_room` works out from the job table what the jobs need of each disk to end. Admission and claims count it.
- Repair, snapshots and low-rank checkpoints send that figure with each piece, and the receiver refuses a piece that would leave less. It counts the writes that wait for the disk, and evicts caches.
  Nothing that repair has written is ever taken back.
- An input can take more than it claimed, if workers are lost during the upload. So the room to end is checked before the acknowledgement.
- If the disks fill all the same, snapshots give way to a verified x. Uploads and provisional jobs give way to an acknowledged job's x and tiles (`control/jobs/giving_way`).

**Tests.** In `TightCluster`: `RepairLeavesRoom…` (two), `SnapshotsLeaveRoomForTheResult`, `SnapshotsGiveWay…`, `AnUploadGivesWay…` (two) and `AJobWhoseInputHasTaken…`.
`SmallestDisks` has snapshots, repair, spilled tiles and x together, on the least memory and disk that are accepted. `FullSize` has the arithmetic of [sizing](../docs/sizing.md).

**The cases again.** `jobs_repair_leaves_no_room_for_x`, `jobs_repair_leaves_no_room_for_tiles` and `jobs_snapshots_leave_no_room_for_x` hold, and none is refused.

**Cost.**

- On tight disks, repair, and so draining, waits for jobs to end, and snapshots stop earlier. Blocks of up to 16 KiB are repaired regardless.
- A job needs more disk if memory is scarce (0.75 shares more with the least) or b is large (a whole x on each disk).
- The documented 4.6 shares were already too few to be admitted on 256 workers. It takes 4.9, and snapshots come on top.
- A worker that repairs or saves reads the queue from one voter every 2 s, or 50 times a second for the whole cluster.
- `StoreWrite` and `Progress` have new fields.

**Attacked** by a tester: it held under load on tight disks, with kills, pauses and cuts.
