# Uploads beside a dense job can exceed a worker's memory (open)

Suspected in [0854](0854-a-dense-attempt-ran-beside-its-parity.md), and shown by measuring the workers' anonymous memory.

**How it shows.** A dense FP64 job ran on workers with only the memory that it reserves, and other jobs were uploaded meanwhile. Where the kernel enforces `memory_mb`, it would kill such a worker, which counts as a crash.

| n | workers up | other uploads | fullest worker, MiB | `memory_mb` |
|---|---|---|---|---|
| 14,000 | 4 of 4 | 1 | 704 | 827 |
| 14,000 | 4 of 4 | 4 | 742 | 827 |
| 14,000 | 4 of 7 | 3 | **885** | 827 |
| 6,000 | 4 of 7, with slow disks | 3, of three users | 420 to **556** | 438 |

**Cause.** A job reserves 350 MiB of fixed working memory, of which its panels and tournaments may take 224. Uploads have bounds of their own, which nothing subtracts from that:
128 MiB of parts as they arrive, 176 for blocks and their parity on the way out, and 128 that wait for the disk. Together they took up to 300 MiB. Deferred parity has further bounds, and was not measured apart.

**Not fixed.** We saw no small fix, and tried none. Reserving those bounds would refuse or spill jobs that fit today. Shrinking them while a job runs must reach parts, pieces, parity and the receivers' disks,
and must not hold up the job's own snapshots, which share the last two bounds. Until then, keep `memory_mb` 300 MiB below what the machine allows.

**Test.** `test_uploads_beside_a_dense_job_keep_a_worker_within_its_memory` is expected to fail. One round of uploads does not always show it, so it takes up to twelve, and ends at the first excess.
