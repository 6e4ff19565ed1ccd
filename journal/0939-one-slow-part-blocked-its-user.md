# One slow part blocked its user's uploads

Found by an independent tester of [0938](0938-uploads-beside-a-dense-job-exceed-the-memory.md), which caused it.

**How it showed.** On a worker that was short of memory, one request of 16 MiB that trickled kept every other upload of its user from being read there. That can last half an hour. Before 0938 it took four such requests.

**Cause.** 0938 shrank the pool for parts from 64 to 16 MiB. A request has its place there while its client sends, and the reserve serves only users who hold nothing.

**Fix.** The pool has 64 MiB again, with the same order and reserve as before 0938. While memory is short, a request that has its place also needs a turn in a second pool, of 16 MiB and a reserve.
If its body has not arrived within a second, it gives up the turn, and waits for another once the body is there. So a client keeps a turn waiting for a second at most, and parts still go on one at a time.
That holds for parts of A and b, for pieces and for `/v1/discard`, which are all that use the pool.

**Tests.** `NarrowedPool.*` are deterministic, and all three fail if a request keeps its turn. `test_three_slow_parts_block_no_fourth_when_memory_is_short` is the case on real programs: before the fix, its second request was still unread after two minutes.

**Cost.** Each slow request can delay those behind it by a second. Clients that take over a second for a part can fill the whole pool, which is 48 MiB more than 0938 allowed. No format or protocol changes.

Measured as in 0938, with three uploads on 4 of 7 workers whose folders were in memory. Each slow request had sent 15 of its 16 MiB:

| n | slow requests at each worker | fullest worker, MiB | `memory_mb` |
|---|---|---|---|
| 14,000 | none | 686 | 820 |
| 14,000 | 3 | 734, 749 and 780 | 820 |
| 14,000 | 4 | 757 | 820 |
| 6,000, with slow disks | 3 | 277 | 438 |

No run exceeded its memory, but nothing reserves those 48 MiB, and they are about all that the fullest run in 0938 had left.
