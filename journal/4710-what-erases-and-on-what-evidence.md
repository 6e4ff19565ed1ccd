# What erases, and on what evidence

**The rule.** Nothing confirmed is erased, and no hold is ended, on a doubt. An expiry that was promised is evidence. A worker that is down, a timeout, a full disk and a search that gave up are not.
This lists the store, the voters, the claims, the pins and the libraries. It was made by reading.

| place | what goes | evidence | |
|---|---|---|---|
| collector | a bucket | the voters' confirmed word, with no write since | sound |
| collector | a cache's spares | that word, and the home copy seen | mended, [4704](4704-every-copy-passed-for-a-spare.md) |
| collector | a disk's share of a cache | that word, a short disk, and the eviction on record | mended for patches, [4708](4708-one-full-disk-evicted-a-patch.md) |
| trimmer | surplus pieces | those that stay have just been read, and the workers are unchanged | sound |
| eraser | superseded blocks | the writer's word; a new put revokes it | sound |
| local store | a piece | a wrong checksum, or two failed reads on a disk that works. A file that cannot be read is only set aside | sound |
| local store | a file | it has no piece left, or each is durable elsewhere | sound |
| copy sender | the debt of a second copy | the copy is made, or the block is gone | mended, [4706](4706-second-copies-go-before-parity.md) |
| voter | its old database | its new member has voted for a minute, or it is offered a seat and lacks room | mended, [4703](4703-voters-deleted-their-databases-to-make-room.md) |
| voter | its old log | the tail is saved, or replayed | mended, 4703 |
| voter | a member's folder | it never noted a vote | see below |
| voter | a damaged database | a majority differs from it; the last three are kept | sound |
| founding | all old databases | a majority answered, and none has one that can be read | mended, 4703 |
| claims | caches, for room | claims that show life | mended, [4707](4707-an-idle-claim-evicted-every-cache.md) |
| claims | an upload's claim | it was idle for the stated time while others waited. Flushed rows stay | sound |
| claims, acknowledger | an unacknowledged job's room, or its binding | full disks, or parts that most workers lack. Nothing was confirmed, and its sender stays | sound |
| pinning | a term | its holder's word, or its end by the confirmed time | mended, [4701](4701-each-holder-has-its-own-term.md) |
| pinning | a pin that is being checked | the eviction on record, or parts that all workers lack | mended, [4709](4709-a-pin-was-cleared-while-its-holders-were-down.md) |
| leases | a job without a name | its maker's word, or its end and its children's | mended, [4700](4700-a-forked-child-deleted-its-parents-matrix.md) |
| stand-ins | a process's term | no copy in its memory, or no routine that could use one | mended, [4702](4702-a-search-that-gave-up-counted-as-absence.md) |
| stand-ins | a job | A is still the program's: the call failed, or numpy has its own | sound |

**Doubts that are left.**

- Founders with too few sound databases wait only 20 s for voters that start late. That has its expected failure.
- If a disk fills between etcd's start and the note of its first vote, the next start prefers the older database. It was not tried.
- A load case on a matrix that lies wholly on workers that are down is told that it was evicted. It erases nothing, and works when they are back.

## Two suspected losses, each seen once

Neither came with a script or a log, and neither has been reproduced. `AllClear.*` are the attempts, which ran with 20 seeds each, after the fixes above.

| seen | tried | an explanation that fits |
|---|---|---|
| A cache was "evicted" amid twelve kills and wipes of four workers | The same, with a load case in each fault and the all-clear before the next | 4704 on a machine whose own disk was half full, or two wipes before repair had ended |
| A record's block could lose 7 workers of 24, while `cluster` said 12 | Three rounds of up to eight crashes and wipes, with jobs and pins. Every block of every record then had the tolerance shown | A superseded record, left on eight workers that had missed its erasure |
