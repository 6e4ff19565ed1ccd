# The C library's 256 MB did not hold for threads, so it has a heap of its own

**Problem.** The library counted 32 MiB of drafts (blocks that wait to fill a request) and 96 MiB on their way, and its test, with one thread, saw less than 256 MB.
A BEM code assembles with OpenMP. A program that handed over tiles from 32 threads grew by 295 MB.

**Why.** glibc gives each thread a heap, and keeps what is freed there. The drafts never exceeded 32 MiB at one time, but they wandered from heap to heap, and so did
the callbacks' blocks and the table with which a part is assembled. Besides, each open job had a budget of its own.

| option | |
|---|---|
| `mallopt` or `malloc_trim` | they change the caller's allocator too |
| copy every block in one thread of ours | a hand-over for each tile, however small |
| `std::pmr`'s pools | each size keeps its own peak, and drafts grow through all sizes |
| **one best-fit heap in one region** (Boost.Interprocess), and the buffer pool for the rest | the only one built |

All jobs of a process now share the drafts' 32 MiB and 80 MiB on the way. A job waits only for its own sends, and may always have one of them and 4 MiB of drafts,
so one that is stuck cannot stop another. That, and its connections, is why the bound is not strict for any number of jobs.

Growth of the peak resident size in MB, with 8 workers, one run each. Every x was checked.

| n | handed over as | threads | before | after |
|---|---|---|---|---|
| 8,000 | single columns | 1 | 161 | 127 |
| 8,000 | single columns | 32 | 269 | 139 |
| 8,000 | 100 × 100 tiles, shuffled | 32 | 295 | 173 |
| 12,000 | the same | 128 | | 177 |
| 8,000 | callbacks | 64 | 339 | 190 |
| 8,000 | four jobs at once, in column ranges | 4 | 477 | 183 |
| 4,000 | rows, with a b of 256 MB | 1 | 204 | 183 |
| 1,000 | single entries, shuffled | 1 | 121 | 100 |
| 40,000 | a tenth of the rows, in tiles; not committed | 4 | 212 | 151 |

**Found by the same program.** A child of `fork` that used its parent's handle waited for ever for threads that it did not have; it is now refused. And naming a signalling NaN,
which is what `-finit-real=snan` leaves in an entry that was never set, ended a caller that traps invalid operations. The check now looks only at bits.
