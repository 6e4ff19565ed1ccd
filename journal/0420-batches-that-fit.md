# Right-hand sides are solved in place, in batches that fit the coordinator

n = 1,000 with 60,000 right-hand sides (480 MB) killed 9 of 16 workers in two minutes, each capped at 1,500 MB. Refinement already ran in batches of 32 MiB,
so batching was not what was missing. The coordinator held b, its transpose, x and its transpose, and beside them about 14 copies of a batch and
256 MiB of past directions. Admission had counted four copies of b, but against the memory of *all* workers, although one worker coordinates every job.
A download held x whole once more, on a worker that might be full of tiles.

| option | |
|---|---|
| refuse such jobs | a hundred load cases at n = 250,000 are 200 MB, on workers with about 700 MB to spare: we would refuse everyday work |
| read each batch from the store | b and x are stored by rows, so every batch reads all of b, and x must still be put together somewhere |
| store them by columns | changes the API and `result_sha256` |
| admit a job only when its coordinator has room | makes whole factorisations wait for each other, for the sake of their last phase |
| **one array, by rows, in which x replaces b; paged to disk above 1/64 of the memory** | nothing is transposed whole, and solved batches outlive an epoch |

A batch's width follows from `memory_per_rhs`: 16 working vectors, and two for each past direction. The batches of all jobs share a sixth of the worker's
memory, or what its factors leave. Batches under 1/32 of that do not queue, or a small job would wait minutes for a large one's batch. The batching inside `find_answer` went.
Downloads go in pieces of 32 MiB, each block checked against its digest. The limit on b rose from 512 MiB to 4 GiB, and is now set by the size of the job's record.

| run, on a busy machine | before | after |
|---|---|---|
| 1,000 × 60,000, 16 workers capped at 1,500 MB | 9 workers killed, no answer | 81 s; the coordinator's peak was 333 MiB, without file pages |
| 22,000 × 1,136 in FP64, 2 workers capped at 3,400 MB | not run | 242 s; peak 3,121 MiB |

The second has the same bytes as a hundred load cases at n = 250,000 on 256 workers: a share of 1.94 GB, and 200 MB of b. The real size has not been run.
By calculation it takes 10 batches after FP32, and 7 after FP64, and each batch makes its own passes over A.

**Left over.** After FP64 factors every batch repeats the probe and the condition estimate, since a certificate is trusted only with low precision. A new
coordinator starts again at the first batch.
