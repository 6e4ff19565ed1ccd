# A lost matrix is sent again by its own job

**Problem.** A patch whose cached base lost both copies of a part was told to send A. Its id is bound to the patch, so that exited 4 ([1555](1555-an-independent-check-under-faults.md), [1565](1565-the-sweep-day-waits-for-disk.md)).

| option | |
|---|---|
| free the patch's id | impossible once it has a result |
| take the whole patched matrix under that id | nothing can show that it is the base with the patch, since the base is gone |
| acknowledge it without A | breaks the first promise |
| **let the job that brought the base take its parts again** | its manifest checks each part, only the lost ones are sent, and no client changes |

A job that is done does so only while a pin or another job holds its matrix, or every repetition of an old command would upload again. If it was deleted, the whole matrix needs a new id. The advice names both ways.
The simulation's client follows it, and the seven seeds of 1555 pass.

**`status` called that matrix stored,** because a loss is recorded only when every worker has answered, and never while a job holds the matrix. Both rules are right, since a lost matrix is erased.
The record now also says whether the live workers could read it at the last look, which can change back. While workers are down, only matrices without parity are looked at.

Three smaller ones:

- A load case whose matrix was deleted was refused by the check of rights, before the commit that would have closed it. Both close it now.
- A load case is no longer refused for the snapshots of a factorisation that it seldom makes. If it comes to that, its coordinator fails it with the same reason. This has no test.
- `lost_work_s` counted the time to notice a fault twice if that fell into the ordering or the panels, and counted waits for senders as work. The seed that showed it was a real cluster's, so it could not be replayed.
