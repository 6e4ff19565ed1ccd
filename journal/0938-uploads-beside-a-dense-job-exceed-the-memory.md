# Uploads beside a dense job exceeded a worker's memory

Suspected in [0854](0854-a-dense-attempt-ran-beside-its-parity.md), and shown by measuring the workers' anonymous memory.

**How it showed.** A dense FP64 job ran on workers with only the memory that it reserves, and other jobs were uploaded meanwhile. Where the kernel enforces `memory_mb`, it would kill such a worker, which counts as a crash.

| n | workers up | other uploads | fullest worker before, MiB | after | `memory_mb` |
|---|---|---|---|---|---|
| 14,000 | 4 of 7 | 3 | **885** | 687 to 777 in four runs, and 684 with no upload | 827 |
| 6,000 | 4 of 7, with slow disks | 3, of three users | 420 to **556** | 235 | 438 |
| 6,000 | the same | 5, of five users | **449** and **459** | 255 | 438 |

**Cause.** A job reserves 350 MiB of fixed working memory, of which its panels and tournaments may take 224. Uploads have bounds of their own, which nothing subtracted from that:
128 MiB of parts as they arrive, 176 for blocks and their parity on the way out, and 128 that wait for the disk. Together they took up to 300 MiB.

**Fix.** Reserving those 432 MiB would refuse or spill jobs that fit. So a worker that does not have them, beside its running jobs and its cached factors, narrows each stage of an upload:

- It reads 16 MiB of parts at a time, and not 64. The reserve for other users' first parts stays. At first this let one slow request block its user's others. Since [0939](0939-one-slow-part-blocked-its-user.md), parts that take over a second to arrive may still fill the 64.
- It assembles and sends out 16 MiB of uploaded parts at a time. They wait before the bound that they share with snapshots and repair, so these pass them.
- It answers a write of input with "busy" once 48 MiB wait for its disk, since the sender may have memory to spare. Snapshots and deferred parity keep the usual bound.
- It makes deferred parity one block at a time, frees its idle buffers before it sends a part, and warms no memory for the next job.

No stage waits for memory to become free, only for the part before, so uploads end however long the job runs.

**Tests.** `ShortMemory.*` and `FairPool.ShrinksWhileMemoryIsShortAndStillServesEveryUser` are deterministic. `test_uploads_beside_a_dense_job_keep_a_worker_within_its_memory` is the table's last row.

**Cost.** Uploads to such workers are slower: the last row's took 21 s in place of 15. Workers with less than 560 MiB are always short. No format or protocol changes.

**Not covered.** The narrow stages are not reserved either. They fit into what jobs have left of their working memory in these runs, by 50 MiB or more, and by 40 or more in those of 0939 with slow clients.
Pieces that a worker is sent to hold are bounded only by their senders.
