# The panel log holds only the winners' ids, and lives in etcd

**Problem.** The starting design logs the winners' ids, their rows and the diagonal block on the disks of every
site. The rows are all of U, half the matrix, so four sites write twice the matrix in every solve. At n = 32,000
that is 16 GB. The test machine's disk takes 1.1 GB/s direct and 0.33 GB/s through the page cache (`dd`), so the log
would keep it busy for 15 to 50 s of a 45 s solve. Checkpoints may cost 5%.

**What replay really needs.** A lost tile needs, for each step, its group's multipliers and the winners' rows in
its column block. Winners are retired where they lie, so the survivors still *have* those rows, in their tiles. The
lost tile's own winners come out of its replay, one step before they are needed. And if a whole column of tiles is
lost, all its tiles replay together, as they did the first time. The only thing that cannot be made again is the
choice of winners, because another processor may round a tournament differently.

**Options.**
1. The full log on the workers' disks. It saves some WAN traffic in a replay. It needs log files, their repair, and
   an answer to losing all four keepers of one column. Not built: the bytes above decided.
2. Ids only: about 3 bytes a row, 750 kB at n = 250,000. That fits in etcd, whose quorum *is* three sites.

**Choice.** The second. The coordinator appends the new steps to etcd a few times a second, in the same write as the
job's progress. Nothing else is written during a healthy solve. Lost work is exactly the arithmetic of the lost tiles.

**One history.** Each prefix of the log has a fingerprint, and a tile is known by the prefix that it depends on.
Recovery adopts the longest log that extends the checkpoint, and keeps a tile only if its fingerprint is in it. So a
worker that returns from an abandoned history cannot contribute a tile of it.

**What it costs.**
- A replay fetches the winners' rows again, some across the WAN: an eighth of the matrix for one of 16 workers.
- A replayed row of U may differ in its last bits from the one that the survivors used. I thought that refinement would
  repair that. It may not: see 0163.
- Multipliers stay in their tiles, in memory, and go to disk only when memory is short. So a power loss everywhere
  keeps the pivots and repeats the arithmetic since the last snapshots. Promise 4 does not cover that fault.

**Snapshots need no consistency.** Any mix of tiles at any steps of one history can be resumed, by the same rules.
So nothing stops for a snapshot: each worker saves single tiles, most unsaved work first, as it nears its part of
`max_lost_work_s`. A tile is saved only once the checkpoint covers its steps.

**Rejected: dealing a lost site's rows into new groups.** It would keep multipliers inside sites, but it voids that
site's snapshots, and each site that takes rows needs all of U again. A lost group's tiles are spread by column instead.
