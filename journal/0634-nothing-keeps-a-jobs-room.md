# Nothing keeps the room that a job was promised (open)

**How it shows.** On disks of the documented size, an acknowledged job cannot store its x and stays `running`, or cannot recover and is set aside.

**Cause.** Claims decide which upload starts, but no writer is held to them. Repair and snapshots take whatever is free.

**Tests.** All are expected to fail. Each job is solved on the same disks if repair has no time or cause to run, or no snapshots are taken.

- `TightCluster.RepairLeavesRoomForTheResult`: a site is cut off, and repair takes the room of x.
- `TightCluster.RepairLeavesRoomForTilesThatLeaveMemory`: two of eight workers crash, and a third a minute later.
- `TightCluster.SnapshotsLeaveRoomForTheResult`: no fault. The job's own snapshots stay until it ends.
