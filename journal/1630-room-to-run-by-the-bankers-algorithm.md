# Room to run, by the banker's algorithm

**Problem.** On 256 disks with 6.26 TB free, the ledger admitted 0.8 TB of matrices, and five of a quarter's eleven jobs never got in ([1565](1565-the-sweep-day-waits-for-disk.md)).
It kept 4.5 TB for the snapshots, spill and parity of all jobs that memory could factor densely side by side.

A dense job of M bytes needs about 9.1 M of disk: 2.1 for its copies, 2.1 for parity, 4.3 for snapshots and 0.5 for spill. A job that compresses needs only the first.

| option | matrices admitted, by calculation | cost |
|---|---|---|
| as it was | 0.8 TB | |
| keep room for the largest one to go dense | 1.3 to 1.45 | the scheduler must learn of disks. The burst of six, 2 TB, does not fit |
| **keep room for all to go dense in turn, the smallest first** | about 2.2, with a frequency among them | the largest dense job goes last |
| keep nothing, and let unacknowledged jobs give way | 2.8 | one matrix that does not compress makes others send terabytes again |

We chose the third. What makes it simple is that a dense attempt already waits for its acknowledgement, and so for a grant of room for its parity. That grant now includes the room to run.
Jobs that have it are counted by the old formula, so the scheduler still knows nothing of disks. Those that do not are promised nothing, so a wrong reserve costs a second upload, and no promise.
`ledger.hpp` has the invariants. A test with the service's own memory model admits 150,000 to 250,000 in steps of 20,000 at once, and takes a hundred random full clusters through all going dense.

- A job that waits to go dense stops newcomers from taking what it needs, or small ones would pass it for ever.
- Parity that finds no room used to go ahead after 20 s, and full disks then made somebody give way. Snapshots that find no room are only left out, so for a long job the giving way now comes first.
- A load case, patch or model that factors densely was never counted. It is now, from the start of that attempt. Nothing is kept for it before, as before.
- **Not changed:** a job that is alone goes ahead even if pins have taken its snapshots' room. Senders that do not stay are acknowledged before the solve, so they still need all of their room at once.
- A wrong guess: that the reserve could leave out the newcomer's own room for repair, as the rest of the ledger does. The random test found the smallest job short of it at its turn.

## Two old faults, which the large reserve had hidden

A small day (seed 21, n = 7,000, eight disks of 375 MB) stopped for good after 66 jobs, with the disks full of three matrices and their parity.

1. A pin or a patch gets its parity after its job has ended, when it was in no listing. So that room was granted again. The list of unacknowledged jobs now says what they owe, for 15 minutes at most.
2. A load case kept its matrix from eviction even while it waited for room. Three of them, and a verified x, waited for each other. Such a waiter now lets go when a job has lacked room for 20 s, or nobody has held any for a minute.

## How soon room is free

Only the first waiter had caches evicted, so six uploads on full disks got in one by one, 3 to 5 s apart ([1540](1540-the-sweep-day-on-one-machine.md)). Now each of the first eight asks.
That loses no cache more than seconds early: if the first cannot fit, it has them all evicted anyway, and if it can, the second is first at once. We did not time this.
An ended job's room is still held until its acknowledgement, which took 9 to 114 s at the full size, since the second copies must be complete.
